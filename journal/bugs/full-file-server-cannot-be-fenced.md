# One completely full file server kept every master from becoming active

An independent model tester killed all processes, filled one disk of four, and started its server twice. The master then waited for that running server.

**Cause.** The first start created a relocation file that it could not fill. After the second, a fence scanned that file and failed on the write of its optional summary page. Reads took the same path.

**Fix.** A full disk skips the summary, and no relocation starts without space for it.

**Cost.** Such a replica is scanned again after the next start.

**Test.** `FullDiskTest` failed before the fix.
