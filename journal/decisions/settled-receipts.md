# Receipts that no retry can need

## Problem

Every row operation stores a receipt, and flushes and compactions kept it for 300 s. At 200,000 rows/s, copying and partitioning
receipts was 21% of the background threads' samples, beside their share of compression. Nearly none was ever read: the client had its answer
within milliseconds.

## Options

| option | verdict |
| --- | --- |
| A shorter retention | It must exceed the clients' retry window |
| A stored watermark per client, below which ids are refused | Covers retried operations too, but is durable state that must follow every split and move, and changes the format |
| **The client names ids whose attempts were all answered** | Built. The transport delivers a call at most once, so such an id never arrives again. Nothing has to be refused, and a lost report costs only space |

The client counts its ids in periods of 100 ms, and reports one range of finished periods. A period with an unanswered attempt ends the range, and keeps its
receipts. The report is a call of its own, so a client that sends a server fewer than 64 writes pays nothing.
The server keeps the range in the memtable. The log still has every receipt, and so does a replayed memtable.

## Gain

One pair of `bench fleet --rate 200000` runs, on a busy machine:

| | before | after |
| --- | --- | --- |
| Background threads, cores | 1.19 | 1.06 |
| Server CPU, µs a row | 34.0 | 32.6 |
| Splits by size in 80 s, which follow the stored bytes | 174 | 155 |

Latency did not improve, because the event loop was the limit. With periods of 20 ms, reports were 4% of a server's calls.

## Not built

A first attempt cannot be a duplicate unless it was overtaken, so its receipt could skip the memtable's tree. By the profile that is 4% of the event loop.
