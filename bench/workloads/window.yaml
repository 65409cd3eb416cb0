# Half an hour of the whole feed on 20 million topics. Watch memory with --pid.
topics: 20000000
viewers: {count: 10000, topics_each: 6, skew: 0.6}
publish: {rate: 150000, skew: 0, array: 500, linger_ms: 2, connections: 64}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 10, rate: 0.1}
  - {name: warm-up, seconds: 20}
  - {name: calm, seconds: 180, steps: 10, growth: 1}
