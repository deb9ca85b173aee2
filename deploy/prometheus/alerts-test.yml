# Run with: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster with short disturbances raises no alert
    interval: 1m
    input_series:
      - {series: regionstore_master_active, values: 1x90}
      - {series: 'regionstore_ready{role="coordinator"}', values: 1x40 0 1x48}
      - {series: regionstore_operational_failure_domains, values: 3x40 1 2x48}
      - {series: regionstore_log_stall_seconds, values: 0x40 5 0x48}
      - {series: regionstore_split_journal_age_seconds, values: 0 11 0x88}
      - {series: regionstore_under_replicated_files, values: 0x80 7x5 0x3}
      - {series: regionstore_table_reference_bytes, values: 9e9x30 1e8x10 9e9x48}
      - {series: regionstore_table_size_bytes, values: 1e10x90}
      - {series: regionstore_disk_free_bytes, values: 16x90}
      - {series: regionstore_disk_size_bytes, values: 100x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[90m])', eval_time: 90m, exp_samples: []}
  - name: each lasting fault raises its alert
    interval: 1m
    input_series:
      - {series: regionstore_master_active, values: 0x90}
      - {series: regionstore_ready, values: 0x90}
      - {series: regionstore_split_running_seconds, values: 31x90}
      - {series: regionstore_under_replicated_files, values: 7x90}
      - {series: regionstore_unavailable_files, values: 1x90}
      - {series: regionstore_table_reference_bytes, values: 9e9x90}
      - {series: regionstore_table_size_bytes, values: 1e10x90}
      - {series: regionstore_table_unserved_regions, values: 2x90}
      - {series: regionstore_disk_free_bytes, values: 14x90}
      - {series: regionstore_disk_size_bytes, values: 100x90}
      - {series: 'regionstore_file_servers{state="full"}', values: 1x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="RegionstoreSplitStuck"}', value: 1}
          - {labels: '{alertname="RegionstoreReferenceDebt"}', value: 1}
          - {labels: '{alertname="RegionstoreUnderReplicated"}', value: 1}
          - {labels: '{alertname="RegionstoreFilesUnavailable"}', value: 1}
          - {labels: '{alertname="RegionstoreDiskSpaceLow"}', value: 1}
          - {labels: '{alertname="RegionstoreFileServerFull"}', value: 1}
          - {labels: '{alertname="RegionstoreRegionsNotServed"}', value: 1}
          - {labels: '{alertname="RegionstoreNoActiveMaster"}', value: 1}
          - {labels: '{alertname="RegionstoreNoCoordinatorQuorum"}', value: 1}
          - {labels: '{alertname="RegionstoreProcessDown"}', value: 1}
  - name: a lost quorum raises a critical alert while a master is active
    interval: 1m
    input_series:
      - {series: regionstore_master_active, values: 1x2}
      - {series: 'regionstore_ready{role="coordinator"}', values: 0x2}
      - {series: regionstore_operational_failure_domains, values: 1x2}
      - {series: regionstore_log_stall_seconds, values: 5+60x2}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="RegionstoreNoFileServerQuorum"}', value: 1}
          - {labels: '{alertname="RegionstoreNoCoordinatorQuorum"}', value: 1}
          - {labels: '{alertname="RegionstoreLogStalled"}', value: 1}
  - name: a wait raises one alert that names the node, also while the masters take turns
    interval: 30s
    input_series:
      - {series: 'regionstore_awaited_node{node="file-server-2",instance="a"}', values: 1 stale 1 stale 1}
      - {series: 'regionstore_awaited_node{node="file-server-2",instance="b"}', values: _ 1 stale 1 1}
      - {series: 'regionstore_awaited_node{node="coordinator-1",instance="c"}', values: _ _ _ 1 1}
    alert_rule_test:
      - alertname: RegionstoreWaitingForNode
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, node: file-server-2}
            exp_annotations:
              summary: The cluster waits for file-server-2
              description: "Start it, or follow its /health/ready if it runs. Only if its disk is lost, start it with an empty data directory, or run 'regionstore node declare-lost file-server-2'"
  - name: only the process with 29 days left and unusable files raises the credential alerts
    interval: 1m
    input_series:
      - {series: 'regionstore_certificate_expiry_timestamp_seconds{instance="a"}', values: 2505600x6}
      - {series: 'regionstore_certificate_expiry_timestamp_seconds{instance="b"}', values: 2678400x6}
      - {series: 'regionstore_credential_reload_failed{instance="a"}', values: 1x6}
      - {series: 'regionstore_credential_reload_failed{instance="b"}', values: 0x6}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="RegionstoreCertificateExpiring",instance="a"}', value: 1}
          - {labels: '{alertname="RegionstoreCredentialNotReloaded",instance="a"}', value: 1}
  - name: an unconfirmed step raises a warning after 5 minutes
    interval: 1m
    input_series:
      - {series: regionstore_clock_step_unconfirmed, values: 1x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="warning"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="RegionstoreClockStepUnconfirmed"}', value: 1}
  - name: a lagging or failing replication raises a warning after 2 minutes
    interval: 1m
    input_series:
      - {series: 'regionstore_replication_lag_seconds{table="a"}', values: 61x2}
      - {series: 'regionstore_replication_lag_seconds{table="b"}', values: 1x2}
      - {series: 'regionstore_replication_failing{table="b"}', values: 0x2}
      - {series: 'regionstore_replication_failing{table="c"}', values: 1x2}
    promql_expr_test:
      - expr: count by (table) (ALERTS{alertstate="firing",alertname="RegionstoreReplicationLag"})
        eval_time: 2m
        exp_samples:
          - {labels: '{table="a"}', value: 1}
          - {labels: '{table="c"}', value: 1}
