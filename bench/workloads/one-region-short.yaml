# one-region.yaml with one storm and shorter rests, to compare several builds on hired machines.
topics: 750000
viewers: {count: 440000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 440, switches_per_s: 2200}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 600}
board: {viewers: 66000, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: cold, seconds: 5}
  - {name: warm-up, seconds: 25}
  - {name: calm, seconds: 20}
  - {name: away, seconds: 20, away: 0.5}
  - {name: return, seconds: 15}
  - {name: after, seconds: 5}
  # 90 s: Sydney's replicas reach no others, until 110 s
  - {name: cut-off, seconds: 20, touches: [sydney]}
  - {name: healed, seconds: 30, touches: [sydney]}
  - {name: 13-die, seconds: 15}       # 140 s
settle_s: 60
