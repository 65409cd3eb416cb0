# Sydney has its full-scale load. Keep viewers off the other four homes with --view-on.
# one-region.faults has the faults.
topics: 750000
viewers: {count: 440000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 440, switches_per_s: 2200, round_trip_s: 5}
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
  - {name: calm, seconds: 25}
  - {name: one-slows, seconds: 5}      # 65 s
  - {name: one-slow, seconds: 15}
  - {name: three-slow-down, seconds: 5} # 85 s
  - {name: three-slow, seconds: 15}
  - {name: well, seconds: 15}          # 105 s
  - {name: one-dies, seconds: 10}      # 120 s
  - {name: away, seconds: 20, away: 0.5}
  - {name: return, seconds: 10}        # 150 s
  - {name: after, seconds: 20}
  - {name: 13-die, seconds: 20}        # 180 s
settle_s: 40
