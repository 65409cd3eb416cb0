# Alert rules for a scrape job named lantern, whose targets carry a region label:
#
#   - job_name: lantern
#     static_configs:
#       - {targets: ["lis1.example:9400", "lis2.example:9400"], labels: {region: lisbon}}
#
# Put the gateways in the same job. `up` cannot tell them from replicas, so replicas are counted by
# series that only they have.
#
# Most alerts are one for a region, not one for each of its replicas. `lantern status` says more.
# Each has a page of its name in docs/runbooks.
groups:
  - name: lantern-page
    rules:
      # The last line is for pods that are all Pending, which are no targets and so have no `up`.
      - alert: LanternCannotPublish
        expr: >
          min by (region) (lantern_lanes_stalled) > 0
          or (count by (region) (up{job="lantern"}) unless count by (region) (lantern_lanes_stalled))
          or (count by (region) (last_over_time(lantern_lanes_stalled[1d])) and on () absent(lantern_lanes_stalled))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} has lanes with no leader, and refuses their publishes"

      # Leaders know which voters store. The count is for regions of two, and those with no leader.
      - alert: LanternOneFailureFromOutage
        expr: >
          max by (region) (lantern_lanes_at_risk) > 0
          or (count by (region) (lantern_voters) < max by (region) (lantern_voters)
          and count by (region) (lantern_voters) <= floor(max by (region) (lantern_voters) / 2) + 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} has no replica to spare"

      - alert: LanternCutOff
        expr: avg by (region, home) (lantern_cut_off) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} gets no events from {{ $labels.home }}"

      # Not a median, which one replica's +Inf can turn into NaN.
      - alert: LanternLagging
        expr: avg by (region, home) ((lantern_lag_seconds and lantern_cut_off == 0) > bool 2) > 0.5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} is over 2 s behind {{ $labels.home }}"

      # An array that is refused whole counts as one event, so only requests show that failure.
      - alert: LanternPublishesFail
        expr: >
          sum by (region) (rate(lantern_publish_requests_total{result="failed"}[2m]))
          > 0.01 * sum by (region) (rate(lantern_publish_requests_total{result!="rejected"}[2m]))
          or sum by (region) (rate(lantern_publishes_total{result=~"overloaded|home_unreachable|not_ready|outcome_unknown"}[2m]))
          > 0.01 * sum by (region) (rate(lantern_publishes_total{result!="wrong_seq"}[2m]))
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of publishes through {{ $labels.region }} fail"

      - alert: LanternColumnShort
        expr: max by (region, column) (lantern_whole_keepers) < 3
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Column {{ $labels.column }} of {{ $labels.region }} has {{ $value }} whole keepers"

      - alert: LanternDiskShort
        expr: count by (region) (lantern_disk_pressure > 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Disks in {{ $labels.region }} are nearly full"

  - name: lantern-ticket
    rules:
      - alert: LanternReplicaOut
        expr: >
          count by (region) (
            (up{job="lantern"} == 0 or lantern_ready == 0) unless on (instance) last_over_time(lantern_gateway[1d]))
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas of {{ $labels.region }} are down or not ready"

      # A target that has not answered as a gateway for a day counts as a replica, above.
      - alert: LanternGatewayOut
        expr: >
          count by (region) (
            (up{job="lantern"} == 0 or lantern_ready == 0) and on (instance) last_over_time(lantern_gateway[1d]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} gateways of {{ $labels.region }} are down or not ready"

      - alert: LanternReplicaSick
        expr: lantern_sick > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is sick ({{ $labels.cause }}), and its neighbours do its work"

      # One that is full only of a backlog clears by itself. Every replica reports every region's.
      - alert: LanternBottleneck
        expr: >
          avg by (from, to) (avg_over_time(lantern_relay_full[2m])) > 0.5
          and avg by (from, to) (lantern_relay_load_bytes_per_second / lantern_relay_capacity_bytes_per_second) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: >-
            The {{ if eq $labels.to "*" }}egress of {{ $labels.from }}{{ else }}link from {{ $labels.from }} to {{ $labels.to }}{{ end }}
            is full, and its feeds need more than it carries

      - alert: LanternNearlyFull
        expr: count by (region, limit) (lantern_limit_used / lantern_limit_max >= 0.8)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Replicas of {{ $labels.region }} have used 80% of their limit on {{ $labels.limit }}"

      - alert: LanternProjectRefused
        expr: sum by (project, limit) (rate(lantern_project_refusals_total[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The project {{ $labels.project }} is being refused, at the limit on {{ $labels.limit }}"

      - alert: LanternUnsteadyLeaders
        expr: sum by (region) (increase(lantern_elections_total[15m])) > 24
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.region }} keeps electing leaders; look for slow disks or long pauses"

      - alert: LanternDiskFaults
        expr: increase(lantern_disk_damaged_reads_total[1h]) + increase(lantern_disk_write_failures_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} damaged or refused data; replace it"

      - alert: LanternRollbackGuardOff
        expr: count by (region) (lantern_rollback_guard{state=~"unwritable|in_memory"} == 1)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Replicas of {{ $labels.region }} would not notice a data volume that goes back"

      - alert: LanternKeysNotLoaded
        expr: count by (region) (lantern_key_troubles > 0)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Replicas of {{ $labels.region }} cannot load new keys, and still use the old"

      - alert: LanternCertificateExpiring
        expr: min by (region, setting) (lantern_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A {{ $labels.setting }} certificate in {{ $labels.region }} ends within 14 days"

  # For a scrape job named lantern-outbox, whose targets are relays' --admin addresses, and carry a
  # database label. A relay's /readyz gives the reason.
  - name: lantern-outbox
    rules:
      - alert: LanternOutboxStalled
        expr: max by (database) (lantern_outbox_ready or up{job="lantern-outbox"} * 0) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No relay of {{ $labels.database }} keeps up, so pages lag behind the database"

      - alert: LanternOutboxRelayOut
        expr: lantern_outbox_ready == 0 or up{job="lantern-outbox"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The relay {{ $labels.instance }} is down or not ready"

      - alert: LanternOutboxKeepsReloading
        expr: sum by (database, home) (increase(lantern_outbox_generations_total[10m])) > 6
        labels: {severity: page}
        annotations:
          summary: "Pages of {{ $labels.database }} keep reloading; does another database use its --name?"
