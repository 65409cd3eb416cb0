# For bench/machines/rehearse: a storm and some faults, at a tiny load.
topics: 200
viewers: {count: 90, topics_each: 3, sse_share: 0.1, reconnects_per_s: 1, switches_per_s: 2}
publish: {rate: 100, array: 20, linger_ms: 2, connections: 8}
phases:
  - {name: calm, seconds: 4}
  - {name: away, seconds: 3, away: 0.5}
  - {name: return, seconds: 4}
  - {name: one-dies, seconds: 5, touches: [lisbon>sydney]}   # 11 s
  - {name: one-returns, seconds: 4}                          # 16 s
settle_s: 120
