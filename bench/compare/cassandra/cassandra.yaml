# The settings of all nodes. cassandra-cluster appends each node's own, and one of sync-*.yaml.
cluster_name: fleet
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
endpoint_snitch: SimpleSnitch
num_tokens: 1
auto_bootstrap: false
listen_address: 127.0.0.1
rpc_address: 127.0.0.1
auto_snapshot: false

# Trie memtables and the BTI file format, as in Cassandra's cassandra_latest.yaml.
storage_compatibility_mode: NONE
memtable:
  configurations:
    default:
      class_name: TrieMemtable
memtable_allocation_type: offheap_objects
# Deprecated, but one table should get half of the memory before its flush, and not a third.
memtable_cleanup_threshold: 0.5
sstable:
  selected_format: bti
column_index_size: 4KiB
key_cache_size: 0MiB
commitlog_disk_access_mode: auto
commitlog_total_space: 2048MiB
trickle_fsync: true

# The data fits in the page cache, and the nodes share the CPUs and the loopback interface.
disk_access_mode: mmap
concurrent_reads: 8
concurrent_compactors: 1
internode_compression: none

# The benchmark's batches have 50 rows of different partitions.
batch_size_warn_threshold: 1024KiB
batch_size_fail_threshold: 2048KiB
unlogged_batch_across_partitions_warn_threshold: 1000
# A closed loop must wait instead of failing, also before the JIT compiler has run.
write_request_timeout: 30000ms
read_request_timeout: 30000ms
native_transport_timeout: 30000ms
