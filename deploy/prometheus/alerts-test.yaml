# promtool test rules deploy/prometheus/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: one replica that is cut off alone pages nobody
    interval: 1m
    input_series:
      - {series: 'lantern_lanes_stalled{region="lisbon",instance="a"}', values: 8x10}
      - {series: 'lantern_lanes_stalled{region="lisbon",instance="b"}', values: 0x10}
      - {series: 'lantern_lanes_stalled{region="sydney",instance="c"}', values: 8x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: LanternCannotPublish
        exp_alerts:
          - exp_labels: {severity: page, region: sydney}
            exp_annotations: {summary: "sydney has lanes with no leader, and refuses their publishes"}

  - name: one replica down is the last to spare of three, but not of five, whatever gateways run
    interval: 1m
    input_series:
      - {series: 'up{job="lantern",region="lisbon",instance="a"}', values: 0x10}
      - {series: 'up{job="lantern",region="lisbon",instance="b"}', values: 1x10}
      - {series: 'up{job="lantern",region="lisbon",instance="c"}', values: 1x10}
      - {series: 'up{job="lantern",region="sydney",instance="d"}', values: 0x10}
      - {series: 'up{job="lantern",region="sydney",instance="e"}', values: 1x10}
      - {series: 'up{job="lantern",region="sydney",instance="f"}', values: 1x10}
      - {series: 'up{job="lantern",region="sydney",instance="g"}', values: 1x10}
      - {series: 'up{job="lantern",region="sydney",instance="h"}', values: 1x10}
      - {series: 'lantern_voters{region="lisbon",instance="b"}', values: 3x10}
      - {series: 'lantern_voters{region="lisbon",instance="c"}', values: 3x10}
      - {series: 'lantern_voters{region="sydney",instance="e"}', values: 5x10}
      - {series: 'lantern_voters{region="sydney",instance="f"}', values: 5x10}
      - {series: 'lantern_voters{region="sydney",instance="g"}', values: 5x10}
      - {series: 'lantern_voters{region="sydney",instance="h"}', values: 5x10}
      - {series: 'up{job="lantern",region="lisbon",instance="gateway-1"}', values: 1x10}
      - {series: 'up{job="lantern",region="lisbon",instance="gateway-2"}', values: 1x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: LanternOneFailureFromOutage
        exp_alerts:
          - exp_labels: {severity: page, region: lisbon}
            exp_annotations: {summary: lisbon has no replica to spare}

  - name: a rollback guard that is off opens a ticket, unless the machine has just one disk
    interval: 1m
    input_series:
      - {series: 'lantern_rollback_guard{region="lisbon",instance="a",state="unwritable"}', values: 1x20}
      - {series: 'lantern_rollback_guard{region="sydney",instance="b",state="unwritable"}', values: 0x20}
      - {series: 'lantern_rollback_guard{region="sydney",instance="b",state="on_data_volume"}', values: 1x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: LanternRollbackGuardOff
        exp_alerts:
          - exp_labels: {severity: ticket, region: lisbon}
            exp_annotations: {summary: Replicas of lisbon would not notice a data volume that goes back}

  - name: a column is short only if no replica hears three of its keepers
    interval: 1m
    input_series:
      - {series: 'lantern_whole_keepers{region="lisbon",instance="a",column="0"}', values: 1x10}
      - {series: 'lantern_whole_keepers{region="lisbon",instance="b",column="0"}', values: 3x10}
      - {series: 'lantern_whole_keepers{region="lisbon",instance="a",column="1"}', values: 0x10}
      - {series: 'lantern_whole_keepers{region="lisbon",instance="b",column="1"}', values: 2x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: LanternColumnShort
        exp_alerts:
          - exp_labels: {severity: page, region: lisbon, column: "1"}
            exp_annotations: {summary: Column 1 of lisbon has 2 whole keepers}

  - name: a region that is cut off does not page for its lag as well
    interval: 1m
    input_series:
      - {series: 'lantern_lag_seconds{region="sydney",home="lisbon"}', values: 60+60x10}
      - {series: 'lantern_cut_off{region="sydney",home="lisbon"}', values: 1x10}
      - {series: 'lantern_lag_seconds{region="sydney",home="oregon"}', values: 5x10}
      - {series: 'lantern_cut_off{region="sydney",home="oregon"}', values: 0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: LanternLagging
        exp_alerts:
          - exp_labels: {severity: page, region: sydney, home: oregon}
            exp_annotations: {summary: sydney is over 2 s behind oregon}

  - name: a replica that has never heard a home does not hide the lag of the rest
    interval: 1m
    input_series:
      - {series: 'lantern_lag_seconds{region="sydney",home="lisbon",instance="a"}', values: 5x10}
      - {series: 'lantern_lag_seconds{region="sydney",home="lisbon",instance="b"}', values: 5x10}
      - {series: 'lantern_lag_seconds{region="sydney",home="lisbon",instance="c"}', values: Inf Inf Inf Inf Inf Inf}
      - {series: 'lantern_cut_off{region="sydney",home="lisbon",instance="a"}', values: 0x10}
      - {series: 'lantern_cut_off{region="sydney",home="lisbon",instance="b"}', values: 0x10}
      - {series: 'lantern_cut_off{region="sydney",home="lisbon",instance="c"}', values: 0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: LanternLagging
        exp_alerts:
          - exp_labels: {severity: page, region: sydney, home: lisbon}
            exp_annotations: {summary: sydney is over 2 s behind lisbon}

  - name: a region that is all down has no series of its own, and still pages
    interval: 1m
    input_series:
      - {series: 'up{job="lantern",region="lisbon",instance="a"}', values: 0x10}
      - {series: 'up{job="lantern",region="lisbon",instance="b"}', values: 0x10}
      - {series: 'up{job="lantern",region="sydney",instance="c"}', values: 0x10}
      - {series: 'up{job="lantern",region="sydney",instance="d"}', values: 1x10}
      - {series: 'lantern_lanes_stalled{region="sydney",instance="d"}', values: 0x10}
      - {series: 'up{job="lantern",region="lisbon",instance="gateway"}', values: 1x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: LanternCannotPublish
        exp_alerts:
          - exp_labels: {severity: page, region: lisbon}
            exp_annotations: {summary: "lisbon has lanes with no leader, and refuses their publishes"}

  - name: a region whose pods are all gone has no targets, and still pages
    interval: 1m
    input_series:
      - {series: 'lantern_lanes_stalled{region="lisbon",instance="1"}', values: 0 0 stale}
    alert_rule_test:
      - eval_time: 10m
        alertname: LanternCannotPublish
        exp_alerts:
          - exp_labels: {region: lisbon, severity: page}
            exp_annotations: {summary: "lisbon has lanes with no leader, and refuses their publishes"}

  - name: refusing every other array pages, however many requests are callers' mistakes
    interval: 1m
    input_series:
      - {series: 'lantern_publishes_total{region="sydney",result="stored"}', values: 0+544000x10}
      - {series: 'lantern_publishes_total{region="sydney",result="overloaded"}', values: 0+644x10}
      - {series: 'lantern_publish_requests_total{region="sydney",result="stored"}', values: 0+544x10}
      - {series: 'lantern_publish_requests_total{region="sydney",result="failed"}', values: 0+644x10}
      - {series: 'lantern_publish_requests_total{region="sydney",result="rejected"}', values: 0+99000x10}
      - {series: 'lantern_publish_requests_total{region="lisbon",result="stored"}', values: 0+1000x10}
      - {series: 'lantern_publish_requests_total{region="lisbon",result="failed"}', values: 0+5x10}
      - {series: 'lantern_publish_requests_total{region="lisbon",result="rejected"}', values: 0+1000x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: LanternPublishesFail
        exp_alerts:
          - exp_labels: {region: sydney, severity: page}
            exp_annotations: {summary: Over 1% of publishes through sydney fail}

  - name: a gateway that is lost is not taken for a replica
    interval: 1m
    input_series:
      - {series: 'up{job="lantern",region="lisbon",instance="g"}', values: 1 0x30}
      - {series: 'lantern_gateway{region="lisbon",instance="g"}', values: 1 stale}
    alert_rule_test:
      - {eval_time: 20m, alertname: LanternReplicaOut, exp_alerts: []}
      - eval_time: 20m
        alertname: LanternGatewayOut
        exp_alerts:
          - exp_labels: {severity: ticket, region: lisbon}
            exp_annotations: {summary: 1 gateways of lisbon are down or not ready}

  - name: a sick replica, a limit that runs short and a refused project are named
    interval: 1m
    input_series:
      - {series: 'lantern_sick{region="lisbon",instance="a",cause="slow_disk"}', values: 1x20}
      - {series: 'lantern_sick{region="lisbon",instance="b",cause="slow_disk"}', values: 0x20}
      - {series: 'lantern_limit_used{region="lisbon",instance="a",limit="keys"}', values: 80x20}
      - {series: 'lantern_limit_max{region="lisbon",instance="a",limit="keys"}', values: 100x20}
      - {series: 'lantern_limit_used{region="lisbon",instance="a",limit="topics"}', values: 79x20}
      - {series: 'lantern_limit_max{region="lisbon",instance="a",limit="topics"}', values: 100x20}
      - {series: 'lantern_project_refusals_total{project="lisbon/acme",limit="keys"}', values: 0+9x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: LanternReplicaSick
        exp_alerts:
          - exp_labels: {severity: ticket, region: lisbon, instance: a, cause: slow_disk}
            exp_annotations: {summary: "a is sick (slow_disk), and its neighbours do its work"}
      - eval_time: 15m
        alertname: LanternNearlyFull
        exp_alerts:
          - exp_labels: {severity: ticket, region: lisbon, limit: keys}
            exp_annotations: {summary: Replicas of lisbon have used 80% of their limit on keys}
      - eval_time: 15m
        alertname: LanternProjectRefused
        exp_alerts:
          - exp_labels: {severity: ticket, project: lisbon/acme, limit: keys}
            exp_annotations: {summary: "The project lisbon/acme is being refused, at the limit on keys"}

  - name: an outbox pages only when none of its relays is ready
    interval: 1m
    input_series:
      - {series: 'up{job="lantern-outbox",database="served",instance="a"}', values: 1x10}
      - {series: 'lantern_outbox_ready{job="lantern-outbox",database="served",instance="a"}', values: 1x10}
      - {series: 'up{job="lantern-outbox",database="served",instance="b"}', values: 0x10}
      - {series: 'up{job="lantern-outbox",database="stalled",instance="c"}', values: 1x10}
      - {series: 'lantern_outbox_ready{job="lantern-outbox",database="stalled",instance="c"}', values: 0x10}
      - {series: 'up{job="lantern-outbox",database="down",instance="d"}', values: 0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: LanternOutboxStalled
        exp_alerts:
          - exp_labels: {severity: page, database: stalled}
            exp_annotations: {summary: "No relay of stalled keeps up, so pages lag behind the database"}
          - exp_labels: {severity: page, database: down}
            exp_annotations: {summary: "No relay of down keeps up, so pages lag behind the database"}

  - name: one restore pages nobody, but two databases with one name do
    interval: 1m
    input_series:
      - {series: 'lantern_outbox_generations_total{database="restored",home="lisbon"}', values: 0 0 2x8}
      - {series: 'lantern_outbox_generations_total{database="twin",home="lisbon"}', values: 0+12x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: LanternOutboxKeepsReloading
        exp_alerts:
          - exp_labels: {severity: page, database: twin, home: lisbon}
            exp_annotations: {summary: "Pages of twin keep reloading; does another database use its --name?"}

  - name: a bottleneck alerts only while it is full and its feeds do not fit
    interval: 1m
    input_series:
      - {series: 'lantern_relay_full{from="lisbon",to="*"}', values: 1x10}
      - {series: 'lantern_relay_load_bytes_per_second{from="lisbon",to="*"}', values: 120x10}
      - {series: 'lantern_relay_capacity_bytes_per_second{from="lisbon",to="*"}', values: 100x10}
      - {series: 'lantern_relay_full{from="oregon",to="sydney"}', values: 1x10}
      - {series: 'lantern_relay_load_bytes_per_second{from="oregon",to="sydney"}', values: 120x10}
      - {series: 'lantern_relay_capacity_bytes_per_second{from="oregon",to="sydney"}', values: 100x10}
      - {series: 'lantern_relay_full{from="mumbai",to="*"}', values: 1x10}
      - {series: 'lantern_relay_load_bytes_per_second{from="mumbai",to="*"}', values: 60x10}
      - {series: 'lantern_relay_capacity_bytes_per_second{from="mumbai",to="*"}', values: 100x10}
      - {series: 'lantern_relay_full{from="sydney",to="*"}', values: 0x10}
      - {series: 'lantern_relay_load_bytes_per_second{from="sydney",to="*"}', values: 120x10}
      - {series: 'lantern_relay_capacity_bytes_per_second{from="sydney",to="*"}', values: 100x10}
    alert_rule_test:
      - {eval_time: 3m, alertname: LanternBottleneck, exp_alerts: []}
      - eval_time: 8m
        alertname: LanternBottleneck
        exp_alerts:
          - exp_labels: {severity: ticket, from: lisbon, to: "*"}
            exp_annotations: {summary: "The egress of lisbon is full, and its feeds need more than it carries"}
          - exp_labels: {severity: ticket, from: oregon, to: sydney}
            exp_annotations: {summary: "The link from oregon to sydney is full, and its feeds need more than it carries"}
