# Tested: see ../README.md.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: decant
    scrape_interval: 10s
    scheme: https
    tls_config: { ca_file: /etc/decant/credentials/ca.pem, server_name: decant }
    authorization: { credentials_file: /etc/decant/credentials/read.token }
    static_configs:
      - targets: ["10.0.0.1:7480", "10.0.0.2:7480", "10.0.0.3:7480", "10.0.0.4:7480"]
