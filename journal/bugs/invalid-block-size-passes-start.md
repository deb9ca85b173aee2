# A standby with an invalid block size was ready

An independent model tester set `storage.block-size=64MiB` in a rolling restart. The standby became ready, and after the handover no master could become active.

**Cause.** Only the storage engine's constructor checked the value, and a standby has no engine.

**Fix.** The setting's parser has the limit, so every role rejects it at its start. A search for other constructors that reject a setting by name found none in the engine, the region code or the master.
Two settings had no check at all: a `storage.scan-page-size` whose pages exceed a message, and a `security.rights-refresh-interval` of zero.

**Cost.** A process with a scan page above 16 MiB no longer starts.

**Test.** Three cases of `ClusterDefinitionTest.rejectsValueWithWhichAProcessCannotWork` failed without the fix.
