# A bulk import prunes a large row by an outdated version limit

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** `max-versions` was raised from 1 to 2 while `import --bulk` read a row of 36 MiB. The import succeeded, and the row had one version.

**Cause.** A row above 32 MiB loses the versions that its family would remove. The limits were those from the start of the import, which can be hours before.

**Fix.** The import looks the limits up whenever it prunes a row. A limit that is raised between that and the commit of the row's file counts as raised after the load.

**Cost.** One request for each pass over such a row.

**Test.** `TransferCommandsTest#bulkImportPrunesLargeRowByVersionLimitThatWasRaisedAfterItsStart`, on a local cluster.
