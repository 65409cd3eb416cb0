# The full load through link faults, which whoever owns the network causes at these times.
region_weights: [2, 1, 1, 1, 1]
topics: 750000
viewers: {count: 2000000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 2000, switches_per_s: 10000}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 40}
board: {viewers: 300000, rate: 2}
slow: {viewers: 5000, topics: 50, rate: 10, replicas: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 10, rate: 0.3}
  - {name: calm, seconds: 30}
  - {name: flap, seconds: 20, away: 0.3}                # 40 s: lisbon-sydney flaps
  - {name: return, seconds: 30}
  - {name: capped, seconds: 40, home: lisbon, rate: 2}  # 90 s: lisbon-sydney at 100 Mbit/s
  - {name: uncapped, seconds: 30}
  - {name: burst, seconds: 30, home: oregon, rate: 2.5} # 160 s: all of its links at 70 Mbit/s
  - {name: after-burst, seconds: 30}
  - {name: stalled, seconds: 60, stall: true}
  - {name: unstalled, seconds: 20}
  - {name: cut-off, seconds: 60}                        # 300 s: sydney is cut off
  - {name: healed, seconds: 60}
settle_s: 120
