# Scrapes a local cluster on the default base port. 'regionstore cluster status' lists the
# HTTP address of each process.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: regionstore
    static_configs:
      - targets: [127.0.0.1:7401, 127.0.0.1:7403]
        labels: {group: masters}
      - targets: [127.0.0.1:7405, 127.0.0.1:7407, 127.0.0.1:7409]
        labels: {group: region-servers}
      - targets: [127.0.0.1:7411, 127.0.0.1:7413, 127.0.0.1:7415, 127.0.0.1:7417]
        labels: {group: file-servers}
      - targets: [127.0.0.1:7422, 127.0.0.1:7427, 127.0.0.1:7432]
        labels: {group: coordinators}
