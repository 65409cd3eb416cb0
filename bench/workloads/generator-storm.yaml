# For bench/generator/generator-storm: one replica's share of a region's storm. Each topic has the rate
# that it has at full load, so a viewer that returns lacks as many events.
topics: 25000
viewers: {count: 11000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 11, switches_per_s: 55, round_trip_s: 5, heartbeat_s: 2}
publish: {rate: 5000, skew: 0.6, array: 500, linger_ms: 2, connections: 32}
board: {viewers: 1650, rate: 2}
phases:
  - {name: calm, seconds: 20}
  - {name: away, seconds: 20, away: 0.5}
  - {name: return, seconds: 15}
