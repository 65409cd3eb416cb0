global: {scrape_interval: 5s, evaluation_interval: 5s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: lantern
    static_configs:
      - {targets: ["local-1:9400", "local-2:9400", "local-3:9400"], labels: {region: local}}
