# For bench/viewers/compression. One replica's share of the main job, and then half its viewers return, twice.
topics: 50000
viewers: {count: 11000, topics_each: 6, skew: 0.6, reconnects_per_s: 11, switches_per_s: 55}
publish: {rate: 7500, skew: 0.6, array: 500, linger_ms: 2, connections: 16}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: warm-up, seconds: 12}
  - {name: calm, seconds: 10}
  - {name: away, seconds: 4, away: 0.5}
  - {name: return, seconds: 4}
  - {name: away, seconds: 4, away: 0.5}
  - {name: return, seconds: 4}
