# The alert rules and the dashboard select processes by these job names. A target is an admin address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: ecstore-control
    file_sd_configs:
      - files: [control-targets.json]
  - job_name: ecstore-storage
    file_sd_configs:
      - files: [storage-targets.json]
  - job_name: ecstore-proxy
    file_sd_configs:
      - files: [proxy-targets.json]
  - job_name: ecstore-replicator
    file_sd_configs:
      - files: [replicator-targets.json]
