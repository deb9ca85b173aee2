# A verified backup cannot be restored, because the master has grown its schema

An independent model tester nearly filled the 256 KiB of former retention rules after a restart, and took a backup. Its restore was rejected for exceeding that limit.

The limit was checked at each change. The master then added fields to the provisional times, and the restore counted them.

The limit now excludes those fields, so existing backups restore too. The cost: for 24 hours, a schema can exceed it by about 40 bytes per provisional change.

Test: `SchemaRulesTest.restoresRuleHistoryAtSizeLimitAfterRevisionOfItsTimes`, which failed before the fix.
