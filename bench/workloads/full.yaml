# The full load: 2 million viewers, 150,000 events and 3 million deliveries a second.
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
  - {name: start, seconds: 20, rate: 0.1}
  - {name: warm-up, seconds: 40}
  - {name: calm, seconds: 660}
settle_s: 120
