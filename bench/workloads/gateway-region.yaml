# A home with no viewers feeds a region of gateways. Set viewers.count to 15,000 for each gateway.
# Half the viewers return at once at 100 s, as a replica dies.
region_weights: [200, 1]
topics: 700000
viewers: {count: 150000, topics_each: 6, skew: 0.6}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 64}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 10, rate: 0.1}
  - {name: ramp, seconds: 10, rate: 0.4}
  - {name: warm-up, seconds: 30}
  - {name: calm, seconds: 30}
  - {name: away, seconds: 20, away: 0.5}
  - {name: return, seconds: 10}
  - {name: after, seconds: 15}
settle_s: 30
