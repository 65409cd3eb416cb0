# Lisbon has a third of the viewers and homes, through a flap, a storm and a burst. Play it on the
# layout five-regions. It causes no link fault itself: uneven.faults lists them.
region_weights: [2, 1, 1, 1, 1]
topics: 750000
viewers: {count: 2000000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 2000, switches_per_s: 10000}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 400}
board: {viewers: 300000, rate: 2}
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
settle_s: 40
