# For one machine. `ledgerline targets > monitoring/targets.json` lists its nodes.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ledgerline
    file_sd_configs:
      - files: [targets.json]

  # The results of verify, from `ledgerline console --listen 127.0.0.1:8470` or `up --console 127.0.0.1:8470`.
  - job_name: ledgerline-console
    static_configs:
      - targets: [127.0.0.1:8470]
