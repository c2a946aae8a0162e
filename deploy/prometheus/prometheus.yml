# Scrapes one secured cluster. Paths are relative to this file. docs/monitoring.md has the steps.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The rules and the Grafana dashboard expect one job per cluster, whose name starts with "churnlog".
  - job_name: churnlog
    scheme: https
    tls_config:
      ca_file: churnlog-ca.pem
    basic_auth:
      # churnlog user create prometheus --role monitor > churnlog-password
      username: prometheus
      password_file: churnlog-password
    static_configs:
      - targets: [host-1:9094, host-2:9094, host-3:9094]
