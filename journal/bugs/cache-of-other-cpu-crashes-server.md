# A server dies of SIGILL with the ahead-of-time cache of another CPU

A model's reading of the JDK's source suspected it, and an independent model tester showed it: a file server on an emulated CPU without AVX-512 served, and then died in `~AdapterBlob` once G1 marked concurrently.

## Cause

The cache holds 668 call adapters as machine code for the recording CPU, and JDK 25.0.3 compares no CPU features when it loads them.

## Fix

Every process runs with `-XX:-AOTAdapterCaching`, as later JDKs do by themselves. Adding the CPU's flags to the cache's key would discard the whole cache of every machine image.

## Cost

The JVM generates those adapters at each start. That was not measured.

## Tests

`scripts/test-tarball` fails if a server loads code entries from the cache.
