# Sydney is lost at peak, and its viewers move to the other four. Play it on the layout five-regions.
# Sydney comes back at the end, so that the events that only it had can be audited.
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
  - {name: warm-up, seconds: 35}
  - {name: calm, seconds: 15}
  - {name: lost, seconds: 40, home: sydney, rate: 0, touches: [sydney]}        # 50 s
  - {name: restarts, seconds: 40, home: sydney, rate: 0}                       # 90 s
settle_s: 90
