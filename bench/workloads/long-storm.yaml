# 15,000 viewers return, each as far behind as after 9 minutes of the full load: their topics are
# five times as busy, and they are away for a fifth of the time.
topics: 50000
viewers: {count: 15500, topics_each: 6, skew: 0.6}
publish: {rate: 50000, skew: 0.6, array: 500, linger_ms: 2, connections: 64}
payloads:
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 10, rate: 0.1}
  - {name: away, seconds: 108, away: 0.968}
  - {name: return, seconds: 40, rate: 0.2}
settle_s: 60
