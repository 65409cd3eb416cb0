# 5,000 readers of busy topics stall or trickle, then catch up. Watch memory with --pid.
topics: 750000
viewers: {count: 10000, topics_each: 6, skew: 0.6}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 64}
slow: {viewers: 5000, topics: 50, rate: 20, replicas: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 10, rate: 0.1}
  - {name: warm-up, seconds: 50}
  - {name: calm, seconds: 60}
  - {name: stalled, seconds: 60, stall: true, steps: 10, growth: 1}
  - {name: catch-up, seconds: 90}
settle_s: 300
