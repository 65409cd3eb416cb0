# Two million viewers on a tenth of the topics, so that deliveries rise far faster than events.
region_weights: [2, 1, 1, 1, 1]
topics: 75000
viewers: {count: 2000000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 2000, switches_per_s: 10000}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 40}
board: {viewers: 300000, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 10, rate: 0.05}
  - {name: ramp, seconds: 12, rate: 0.1, steps: 12, growth: 1.2}
stop_above_ms: 1000
settle_s: 120
