# Alert rules for one cluster, whose processes are scraped by the job "regionstore".
# docs/guides/monitoring.md says what to do about each.
groups:
  - name: regionstore
    rules:
      - alert: RegionstoreSplitStuck
        expr: regionstore_split_journal_age_seconds > 30 or regionstore_split_running_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports a split that has not settled within 30 s"
      - alert: RegionstoreReferenceDebt
        # Every split creates references, so only a debt that stays large is a problem.
        expr: regionstore_table_reference_bytes > 1073741824 and regionstore_table_reference_bytes / regionstore_table_size_bytes > 0.5
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Over half of the table {{ $labels.table }} has awaited compaction for an hour"
      - alert: RegionstoreReplicationLag
        expr: regionstore_replication_lag_seconds > 60 or regionstore_replication_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The replication of the table {{ $labels.table }} is failing, or lags by over a minute"
      - alert: RegionstoreUnderReplicated
        expr: regionstore_under_replicated_files > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files have replicas in fewer than three failure domains"
      - alert: RegionstoreFilesUnavailable
        expr: regionstore_unavailable_files > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files have no reachable replica"
      - alert: RegionstoreNoFileServerQuorum
        expr: max(regionstore_operational_failure_domains) < 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Reads and writes need file servers in 2 failure domains, and have {{ $value }}"
      - alert: RegionstoreNoCoordinatorQuorum
        expr: absent(regionstore_ready{role="coordinator"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator is in a quorum"
      - alert: RegionstoreLogStalled
        expr: regionstore_log_stall_seconds > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Requests wait for a stalled log on {{ $labels.instance }}"
      - alert: RegionstoreDiskSpaceLow
        expr: regionstore_disk_free_bytes / regionstore_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 85% full"
      - alert: RegionstoreFileServerFull
        expr: regionstore_file_servers{state="full"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} file servers reject store files"
      - alert: RegionstoreRegionsNotServed
        expr: regionstore_table_unserved_regions > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} regions of the table {{ $labels.table }} have no serving owner"
      - alert: RegionstoreNoActiveMaster
        expr: absent(regionstore_master_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No master is active"
      - alert: RegionstoreWaitingForNode
        expr: max by (node) (regionstore_awaited_node) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster waits for {{ $labels.node }}"
          description: "Start it, or follow its /health/ready if it runs. Only if its disk is lost, start it with an empty data directory, or run 'regionstore node declare-lost {{ $labels.node }}'"
      - alert: RegionstoreClusterTimeUnconfirmed
        expr: regionstore_cluster_time_confirmed == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No majority of the known hosts confirms cluster time"
      - alert: RegionstoreClockStepUnconfirmed
        expr: regionstore_clock_step_unconfirmed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A downtime or step of cluster time is unconfirmed"
          description: "If 'regionstore clock status' shows the correct time, run 'regionstore clock confirm'"
      - alert: RegionstoreProcessDown
        expr: up{job="regionstore"} == 0 or regionstore_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
      - alert: RegionstoreCertificateExpiring
        expr: regionstore_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
      - alert: RegionstoreCredentialNotReloaded
        expr: regionstore_credential_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the files of its credential"
