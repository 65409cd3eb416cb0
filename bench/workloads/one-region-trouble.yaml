# As one-region.yaml. Whoever owns the network flaps the link from Lisbon to Sydney.
topics: 750000
viewers: {count: 440000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 440, switches_per_s: 2200}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 200}
board: {viewers: 66000, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: cold, seconds: 5}
  - {name: warm-up, seconds: 35}
  - {name: calm, seconds: 15}
  - {name: flap, seconds: 20, away: 0.5} # 55 s
  - {name: return, seconds: 10}          # 75 s: a replica dies too
  - {name: after, seconds: 15}
  - {name: burst, seconds: 10, home: oregon, rate: 2.5}
  - {name: after-burst, seconds: 10}
  - {name: column-lost, seconds: 10}     # 120 s
  - {name: column-refills, seconds: 40}
settle_s: 40
