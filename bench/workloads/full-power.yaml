# The full load while replicas of the first region lose power, at these times.
region_weights: [2, 1, 1, 1, 1]
topics: 750000
viewers: {count: 2000000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 2000, switches_per_s: 10000}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 40}
board: {viewers: 300000, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 20, rate: 0.2}
  - {name: warm-up, seconds: 30, rate: 0.5}
  - {name: calm, seconds: 30}
  - {name: leader-down, seconds: 15}   # 80 s
  - {name: rejoin, seconds: 40}
  - {name: 19-down, seconds: 15}       # 135 s
  - {name: rejoin, seconds: 75}
settle_s: 120
