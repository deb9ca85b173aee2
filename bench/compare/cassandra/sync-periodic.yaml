# Cassandra's default: a write is acknowledged up to 10 s before its fsync.
commitlog_sync: periodic
commitlog_sync_period: 10000ms
concurrent_writes: 8
native_transport_max_threads: 32
