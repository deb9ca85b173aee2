# Failed disks, the order of repair, and false reports of loss

## A failed disk under a running process

A file server answered probes and inventories from memory. With every disk call failing it stayed ready, and repair
kept asking it to rewrite its own damaged replicas. When only writes failed, or calls hung, its old replicas were not even counted as missing.

| option | verdict |
| --- | --- |
| Count the errors of ordinary calls | An idle server sees none, one bad sector looks like a dead disk, and nothing shows a recovery |
| Exit the process | Simple, but a read-only file system may hold the last copy, and a server cannot start on one |
| Use the generation write as the probe | It stops with ZooKeeper and never reads |
| Read, overwrite and sync one page each second | Chosen. It costs one sync a second, and needs no free space after the first |

Only the last was built. Three details came from asking how it could do harm:

- The timeout counts ten timer runs instead of 10 s, so a paused process does not report its disk on resuming.
- A volume can return empty or from a snapshot while the process still holds the old extents. The probe page has a sequence
  number, and an older one keeps the disk failed. The generation must stop too: otherwise the process writes a current
  generation to the old disk, and the next start trusts it.
- A failed disk rejects a fence. Answering "damaged" would let a timeout count as the set's lost disk. Answering "intact" would let
  recovery choose a tail that nobody can read.

On a local cluster with four file servers under `bench fleet --rate 20000`, one data directory was renamed for 31 s. In samples 5 s apart, the server
was not ready from the first, and 244, 120, 3 and then 0 of about 600 files were under-replicated. It was ready in the first sample after the directory returned.

## The order of repair

A pass sorted files by copies, but the next pass began only after its last copy. Now a survey replaces the waiting tasks
and does not wait for them, and a failed server starts a survey early. `RepairOrderTest` has 8 servers, 600 files of 64 KiB and
a repair rate of 64 KiB/s, and kills a second server 22 s after the first. One seed, in simulated time:

| | files with one copy | until none is left | two-copy files completed before that |
| --- | --- | --- | --- |
| passes | 44 | 45 s | 128 of 322 |
| queue | 46 | 21 s | 7 of 332 |

Each of the 46 files gets two copies, which takes six servers at least 15 s. Making one copy first could halve the exposure,
at the cost of a second round of catalog writes; it was not tried.

Strict order by copies would put files with no intact replica first, where their timeouts could occupy every slot. They have slots of their own.

A listed server without a copy used to stay the target however often its copy failed, for example when it could not reach the sources.
The 5 s write penalty ends before the next survey, so the repairer remembers each file's failed targets instead. It keeps only those of the last attempt:
a growing set would list every server for a file whose source is at fault.

## Shared failure domains

The plan for a file already chose distinct domains, but the survey counted servers, so no plan was made after a relabelling.
It now counts domains. A separate counter was rejected: a file written while two domains are up is under-replicated already, the
risk and the remedy are the same, and the alert and the rolling restart both use that count.

## Unavailable files on a healthy cluster

The first guess was a race with deletion. It was wrong: that test passes on the old code, because a record is deleted before its
replicas, and the survey reloads each record that the inventories contradict. The reload itself was the cause:

1. The catalog is listed, and then a compaction creates a file.
2. The inventories show its partial replicas, which look unlisted.
3. The file is sealed. The reload finds a length that no inventory reaches, so the file has no copy.

A file whose replicas all move during a survey looks the same. Both are now left to the next survey. A move shows as a server
that left the record, but so does a stale cached record of a file that was lost later. Such a survey is therefore repeated once.
Reporting a loss only after two surveys in a row was rejected, because it delays every true report.
