# For bench/regions/columns. The feed is the full one, and each of four replicas has the viewers of one in 40.
topics: 750000
viewers: {count: 44000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 44, switches_per_s: 220}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 300}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 6, rate: 0.3}
  - {name: warm-up, seconds: 30}
  - {name: calm, seconds: 10, begin: 'PHASE=calm $SAMPLE &'}
