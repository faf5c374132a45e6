# For one machine. `ledgerline targets > monitoring/targets.json` lists its nodes.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ledgerline
    file_sd_configs:
      - files: [targets.json]
