# A replica acknowledges after an fsync, which starts at once.
commitlog_sync: batch
# Each row blocks a thread until its fsync, so this bounds the rows of one fsync.
concurrent_writes: 96
native_transport_max_threads: 48
