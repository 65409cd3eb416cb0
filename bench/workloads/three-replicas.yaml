# For bench/regions/three-replicas. Each topic has the rate that it has at full load, so a viewer that
# returns lacks as many events. One board has a crowd.
topics: 100000
viewers: {count: 36000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 36, switches_per_s: 180}
publish: {rate: 20000, skew: 0.6, array: 500, linger_ms: 2, connections: 64}
board: {viewers: 5400, rate: 2}
phases:
  - {name: warm-up, seconds: 15}
  - {name: warm-up-away, seconds: 5, away: 0.5}
  - {name: warm-up-return, seconds: 12}
  - {name: calm, seconds: 15}
  - {name: away, seconds: 20, away: 0.8}
  - {name: return, seconds: 8}
