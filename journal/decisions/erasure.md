# Erasure

## Problem

A deleted value was still in three replica files nine minutes after a flush and a compaction. Everything that frees space was triggered by size, so on a
quiet cluster it never ran.

## Every copy, and its bound

| copy | why it stayed | rule |
| --- | --- | --- |
| The current log segment, also of an earlier owner | It rolls at 32 MiB, and any unflushed region pins it | A segment expires 4 minutes after its first entry: the log rolls, and the regions that pin it flush |
| The journal's active file | It is closed only when full | A file expires after 5 minutes: it is closed, and its live bytes are relocated |
| A recycled journal file | It waited for reuse without limit, also as the prepared next file | It waits for 2 minutes. Its next use fills it, or ends with its deletion |
| The end of a recycled journal file | The last commit runs past the file size, and later uses may never reach as far | Those pages are zeroed at the release: less than one commit per file |
| A packed file | It stayed while half of it was live | After 10 minutes, any dead part makes its users rewrite theirs |
| A parent's file | A busy server deferred the sibling's rewrite for 10 minutes, counted anew after each split or move | The reference stores when it became partial |
| A deduplication record | It has the cells that an increment or append returned, and a compaction must keep it for 5 minutes | A requested compaction marks such an output, which is rewritten once more |

The longest chain is the journal's: 5 minutes, 2 in the pool, and 5 in the next use. The stated deadline of 15 minutes leaves the rewrites of shared files 5 minutes.

## Options

| option | verdict |
| --- | --- |
| `table compact` tells every server to roll, flush and rewrite | A shorter deadline. But a region does not know which logs and shared files once held its rows, so each call would involve the whole cluster, and would have to survive failovers |
| Overwrite dead bytes in place | Replicas are immutable and checksummed, and repair copies them |
| Limit the age of a journal's disk file across its uses | A busy server would free and allocate its whole pool every few minutes, which [recycling](store-file-recycling.md) exists to avoid |
| Compact after every delete | One deleted cell would rewrite up to 10 GB |
| **An age limit on each copy** | It needs no message and no state of its own. Under heavy writes the size limits come first, so it does nothing |

The cost falls on servers with few writes: a flush every 4 minutes, and so more merges of small files. The main job was not measured again for this change.

## Checks

A search for text finds nothing even while the value is stored, because logs and blocks are compressed. `ErasureTest` therefore writes random bytes, and requires
that the search still finds them 30 s after the compaction. Each rule of the first table has a mutant.

On a local cluster of real processes with default settings, one value was removed by a row delete and one by a range delete. After `table compact --prefix`, they
were in six store file replicas and three journal files. After 10 s they were only in the journals, and after 291 s in no file.
