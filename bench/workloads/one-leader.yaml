# For bench/publishing/one-leader. Its requests mix projects, as an outbox's do.
topics: 750000
viewers: {count: 0}
publish: {rate: 90000, skew: 0.6, array: 500, linger_ms: 2, connections: 600}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 8, rate: 0.2}
  - {name: warm-up, seconds: 17}
  - {name: calm, seconds: 10}
  - {name: death, seconds: 5, begin: 'kill -KILL $LEADER'}
