# The alerts and the dashboard expect these job names.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

# With security on, give each of the first four jobs also:
#   scheme: https
#   tls_config: {ca_file: authority.pem}
#   authorization: {credentials_file: observe.token}
scrape_configs:
  - job_name: ledgerline-meta
    static_configs:
      - targets: ["meta1:7001", "meta2:7001", "meta3:7001"]
  - job_name: ledgerline-storage
    static_configs:
      - targets: ["store1:7001", "store2:7001", "store3:7001"]
  - job_name: ledgerline-broker
    static_configs:
      - targets: ["broker1:7009", "broker2:7009"]
  - job_name: ledgerline-gateway
    static_configs:
      - targets: ["gateway1:7001"]
  # Delete this job if you run no proxy.
  - job_name: ledgerline-proxy
    static_configs:
      - targets: ["proxy:8405"]
