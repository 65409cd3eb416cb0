# A first try: three replicas, Prometheus and Grafana. There is no auth or TLS, so every port is
# published on loopback alone. From the top of an unpacked release archive:
#   docker compose -f deploy/compose/compose.yaml up
name: lantern

x-lantern: &lantern
  build: {context: ../.., dockerfile: deploy/kubernetes/Dockerfile}
  mem_limit: 1g
  environment:
    LANTERN_CONFIG: /etc/lantern/lantern.yaml
    CACHE_DIRECTORY: /guard
    JAVA_OPTS: -XX:ActiveProcessorCount=2
  configs:
    - {source: lantern, target: /etc/lantern/lantern.yaml}

services:
  local-1:
    <<: *lantern
    command: serve --replica local-1 --data /data/replica --bind 0.0.0.0
    ports: ["127.0.0.1:8101:8080", "127.0.0.1:8151:9400"]
    volumes: ["data-1:/data", "guard-1:/guard"]
  local-2:
    <<: *lantern
    command: serve --replica local-2 --data /data/replica --bind 0.0.0.0
    ports: ["127.0.0.1:8102:8080"]
    volumes: ["data-2:/data", "guard-2:/guard"]
  local-3:
    <<: *lantern
    command: serve --replica local-3 --data /data/replica --bind 0.0.0.0
    ports: ["127.0.0.1:8103:8080"]
    volumes: ["data-3:/data", "guard-3:/guard"]
  form:
    <<: *lantern
    command: form
    depends_on: [local-1, local-2, local-3]

  prometheus:
    image: prom/prometheus:v3.5.0
    ports: ["127.0.0.1:9090:9090"]
    volumes:
      - ./prometheus.yaml:/etc/prometheus/prometheus.yml:ro
      - ../prometheus/alerts.yaml:/etc/prometheus/alerts.yaml:ro
  grafana:
    image: grafana/grafana:12.1.0
    ports: ["127.0.0.1:3000:3000"]
    environment:
      GF_AUTH_ANONYMOUS_ENABLED: "true"
      GF_SECURITY_DISABLE_INITIAL_ADMIN_CREATION: "true"
      GF_DASHBOARDS_DEFAULT_HOME_DASHBOARD_PATH: /etc/grafana/lantern.json
    volumes:
      - ./grafana.yaml:/etc/grafana/provisioning/datasources/prometheus.yaml:ro
      - ../grafana/lantern.json:/etc/grafana/lantern.json:ro

configs:
  lantern: {file: ./lantern.yaml}

volumes: {data-1: {}, data-2: {}, data-3: {}, guard-1: {}, guard-2: {}, guard-3: {}}
