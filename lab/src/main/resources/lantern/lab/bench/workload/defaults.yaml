# What a workload file need not say. docs/workloads.md explains each setting.
seed: 1
region_weights: []
topics: 1000
projects: 1
viewers: {count: 100, topics_each: 3, skew: 0.6, sse_share: 0, reconnects_per_s: 0, switches_per_s: 0, round_trip_s: 5, heartbeat_s: 2, deflate: true, poll: false}
publish: {rate: 1000, skew: 0.6, keys: true, array: 1, linger_ms: 0, connections: 64, give_up_ms: 0, tries: 5}
payloads:
  - {kind: edit, bytes: 400, weight: 1}
board: {viewers: 0, rate: 0}
slow: {viewers: 0, topics: 1, rate: 0, replicas: 2}
unwatched: {topics: 0, rate: 0}
flood: {rate: 0}
phases:
  - {name: calm, seconds: 10}
stop_above_ms: 0
settle_s: 45
resets_allowed: false
