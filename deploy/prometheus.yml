# Put alerts.yml beside this, and the prometheus-targets.json that `lanternfish configure` or `up` writes.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: lanternfish
    file_sd_configs:
      - files: [prometheus-targets.json]
