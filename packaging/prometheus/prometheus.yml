# An example /etc/prometheus/prometheus.yml. List the status_address of every node and gateway.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - /usr/share/holdfast/prometheus/alerts.yml

scrape_configs:
  - job_name: holdfast
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/holdfast-tls/ca.crt
      cert_file: /etc/prometheus/holdfast-tls/tls.crt
      key_file: /etc/prometheus/holdfast-tls/tls.key
    static_configs:
      - targets: ["db1:7413", "db2:7413", "db3:7413", "db4:7413", "db5:7433", "app1:7403"]
