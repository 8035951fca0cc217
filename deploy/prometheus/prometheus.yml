# Copy ca.crt and prometheus-targets.json from the output of `nereid init` to this directory.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: nereid
    tls_config:
      ca_file: ca.crt
    file_sd_configs:
      - files: [prometheus-targets.json]
