# Five regions of 40 at the full load, through a flapping link, a storm, a burst, a cut and starved hosts.
# It causes no link fault itself: five-regions.faults lists them, for bench/machines/offsets.
topics: 750000
viewers: {count: 2000000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 2000, switches_per_s: 10000}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 400}
board: {viewers: 300000, rate: 2}
slow: {viewers: 5000, topics: 50, rate: 10, replicas: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: cold, seconds: 5}
  - {name: warm-up, seconds: 30}
  - {name: calm, seconds: 20}
  # 55 s: the link between Lisbon and Sydney is cut for 3 s in every 5
  - {name: flap, seconds: 20, away: 0.3, touches: [lisbon>sydney, sydney>lisbon]}
  - {name: return, seconds: 15}
  - {name: after, seconds: 15}
  # 105 s: that link carries 50 Mbit/s, until 130 s
  - {name: burst, seconds: 25, home: lisbon, rate: 2.5, touches: [lisbon>sydney, sydney>lisbon]}
  - {name: after-burst, seconds: 10}
  - {name: stalled, seconds: 20, stall: true}
  # 160 s: Sydney's replicas reach no others, until 180 s
  - {name: cut-off, seconds: 20, touches: [sydney]}
  - {name: healed, seconds: 40, touches: [sydney]}
  - {name: ten-slow, seconds: 25}   # 220 s: ten of Oregon's hosts are starved
settle_s: 40
