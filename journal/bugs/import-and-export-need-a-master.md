# Import and export failed without an active master

An independent model tester killed both masters. `put` and `scan` worked, and `import` and `export` timed out.

**Cause.** Both began with `describeTable`, which only the active master serves.

**Fix.** They take the definition from a location lookup, through `lookUpTable`. `describeTable` is unchanged, because after an unknown outcome only the master can say whether a change happened.

**Cost.** One more method in the client's interface.

**Test.** `TransferCommandsTest.importAndExportNeedNoMaster` timed out without the fix.
