# The troubles of noisy.yaml, in less time and for the layout region-of-24.
topics: 450000
viewers: {count: 264000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 264, switches_per_s: 1320}
publish: {rate: 90000, skew: 0.6, array: 500, linger_ms: 2, connections: 360}
board: {viewers: 40000, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: cold, seconds: 5}
  - {name: warm-up, seconds: 25}
  - {name: calm, seconds: 10}
  - {name: away, seconds: 15, away: 0.3}
  - {name: return, seconds: 15}       # 55 s
  # 70 s: Sydney's replicas reach no others, until 90 s
  - {name: cut-off, seconds: 20, touches: [sydney]}
  - {name: healed, seconds: 25, touches: [sydney]}
  - {name: six-slow, seconds: 20}     # 115 s
  - {name: well, seconds: 15}
  - {name: 8-die, seconds: 15}        # 150 s
settle_s: 40
