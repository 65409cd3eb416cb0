# 15,000 viewers leave for 20 s and return at once, and 3,000 stay.
topics: 750000
viewers: {count: 18000, topics_each: 6, skew: 0.6}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 64}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 10, rate: 0.1}
  - {name: warm-up, seconds: 20}
  - {name: calm, seconds: 20}
  - {name: away, seconds: 20, away: 0.834}
  - {name: return, seconds: 5}
  - {name: after, seconds: 15}
