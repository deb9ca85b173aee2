# When to unpack a packed file

A flush writes all regions of a table into one physical file. A quiet region would keep its neighbours' dead
bytes alive, so the first rule rewrote every packed store file that was a minute old.

With 600 servers and 40,000 slowly filling regions, that turned each flush into the stream of tiny files that
packing was meant to prevent. A minute after one flush, a single file server received 2,113 replicas in 20 s,
with a median of 12 KiB. The write p99 of a second was 100 to 330 ms while this ran and 45 to 100 ms
afterwards, although the load also halved at about that time.

| option | verdict |
| --- | --- |
| A longer age | Only delays the same rewrite, and lets a busy server keep more dead bytes |
| Skip small store files | Wrong way round: the small one in a large file wastes the most |
| Unpack when the server's regions use less than half of the physical file | Chosen |

If all regions fill slowly, nothing is dead and nothing is rewritten until the ordinary merge. If busy regions
have merged their parts away, the rest follows, so recent flushes take at most about twice their size. A region
that has moved is the only user of the file on its new server, and is unpacked as before.

The first attempt compared with `file_size_bytes`, which is the size of one region's part and not of the
physical file. The reference now also records `packed_size_bytes`.
