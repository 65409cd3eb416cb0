# For bench/viewers/first-storm. Half of a replica's 11,000 viewers return at once, three times.
# Each lacks about 25 events, as after 20 s of the full feed.
topics: 100000
region_weights: [1, 200]
viewers: {count: 11000, topics_each: 6, skew: 0.6}
publish: {rate: 20000, skew: 0.6, array: 500, linger_ms: 2, connections: 64}
payloads:
  - {kind: edit, bytes: 360, weight: 98}
  - {kind: text, bytes: 1500, weight: 2}
phases:
  - {name: start, seconds: 3, rate: 0.3}
  - {name: calm, seconds: 6}
  - {name: away, seconds: 4, away: 0.5}
  - {name: return, seconds: 5}
  - {name: away, seconds: 4, away: 0.5}
  - {name: return, seconds: 5}
  - {name: away, seconds: 4, away: 0.5}
  - {name: return, seconds: 5}
  - {name: after, seconds: 5}
