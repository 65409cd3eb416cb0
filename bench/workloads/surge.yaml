# One region of 40, briefly: a cold start, a storm, a burst on its own home, starved hosts and a lost zone.
# It has no link fault, so it suits comparing settings. Play it on the layout one-region.
topics: 750000
viewers: {count: 440000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 440, switches_per_s: 2200}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 400}
board: {viewers: 66000, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: cold, seconds: 5}
  - {name: warm-up, seconds: 30}
  - {name: calm, seconds: 15}
  - {name: away, seconds: 10, away: 0.3}
  - {name: return, seconds: 15}                        # 60 s
  - {name: burst, seconds: 20, home: sydney, rate: 2.5}
  - {name: after, seconds: 10}                         # 95 s
  - {name: ten-slow, seconds: 20}                      # 105 s
  - {name: well, seconds: 15}
  - {name: 13-die, seconds: 15}                        # 140 s
settle_s: 30
