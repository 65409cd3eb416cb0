# Sydney has its share of the full load: a cold storm, a warm one, starved hosts, a cut and a lost zone.
# Play it on the layout one-region. one-region.faults has the faults.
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
  - {name: warm-up, seconds: 30}
  - {name: calm, seconds: 20}
  - {name: away, seconds: 20, away: 0.5}
  - {name: return, seconds: 15}
  - {name: after, seconds: 15}
  - {name: away-2, seconds: 20, away: 0.5}
  - {name: return-2, seconds: 15}
  - {name: after-2, seconds: 10}
  - {name: three-slow, seconds: 20}   # 150 s
  - {name: well, seconds: 15}         # 170 s
  # 185 s: Sydney's replicas reach no others, until 205 s
  - {name: cut-off, seconds: 20, touches: [sydney]}
  - {name: healed, seconds: 40, touches: [sydney]}
  - {name: 13-die, seconds: 15}       # 245 s
settle_s: 30
