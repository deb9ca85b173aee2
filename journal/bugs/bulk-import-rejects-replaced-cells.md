# A bulk import failed on cells that later records replace

The checks of 0.4.0 found that `import --bulk` fails if the records of one key exceed 32 MiB, although one version remains and `import` takes them. That release stated it as a limit.

**Cause.** `LoadFileBuilder` concatenated all cells of a key.

**Fix.** At the limit, `LoadRowBuffer` removes the cells that a later one replaces, and in an import the versions beyond the family's limit. The row may grow by 8 MiB between two passes, so the time stays linear.

**Cost.** None below 32 MiB.

**Test.** `LoadFileBuilderTest.countsOnlyRemainingCellsAgainstRowLimit`.
