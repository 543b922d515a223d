# Scrapes every node of one cluster. Paths are relative to this file. See monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: shardfence
    # For a cluster without credentials, use http here and below, and delete `authorization` and `tls_config`.
    scheme: https
    authorization: &token
      type: Bearer
      credentials_file: credentials/read-only.token
    tls_config: &tls
      ca_file: credentials/ca.crt
      server_name: node.shardfence.internal
    # Any node lists all nodes, also without a quorum. Name one in each zone, with its HTTP port.
    http_sd_configs:
      - {url: "https://db1:7401/metrics/targets", authorization: *token, tls_config: *tls}
      - {url: "https://db2:7401/metrics/targets", authorization: *token, tls_config: *tls}
      - {url: "https://db3:7401/metrics/targets", authorization: *token, tls_config: *tls}
