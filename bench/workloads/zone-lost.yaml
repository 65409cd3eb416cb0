# A zone of 13 replicas dies one second into a storm, while one project floods. Play it on the layout
# one-region. zone-lost.faults has the fault.
topics: 750000
viewers: {count: 440000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 440, switches_per_s: 2200}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 600}
board: {viewers: 66000, rate: 2}
projects: 5000
flood: {rate: 150000, home: sydney}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: warm-up, seconds: 35}
  - {name: calm, seconds: 15}
  - {name: away, seconds: 20, away: 0.5, flood: true}
  - {name: return, seconds: 20, flood: true}   # 70 s
  - {name: after, seconds: 10}
settle_s: 40
