# A replica acknowledges after an fsync, which starts every 2 ms.
commitlog_sync: group
commitlog_sync_group_window: 2ms
# Each row blocks a thread until its fsync, so this bounds the rows of one fsync.
concurrent_writes: 96
native_transport_max_threads: 48
