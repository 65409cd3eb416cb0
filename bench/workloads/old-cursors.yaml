# 15 minutes on 20 million topics, so that logs expire. Then a third of the viewers return with
# cursors that are 9 minutes old. Play it on the layout one-region, where each replica of a small
# home keeps the whole feed, and so needs 30 GB of free disk.
topics: 750000
unwatched: {topics: 19250000, rate: 30000}
viewers: {count: 440000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 440, switches_per_s: 2200}
publish: {rate: 120000, skew: 0.6, array: 500, linger_ms: 2, connections: 600}
board: {viewers: 66000, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: warm-up, seconds: 60}
  - {name: calm, seconds: 300}
  - {name: before-expiry, seconds: 230, away: 0.333}
  - {name: expiry-begins, seconds: 70, away: 0.333}   # 590 s
  - {name: expiring, seconds: 240, away: 0.333}
  - {name: return, seconds: 60}                       # 900 s
settle_s: 120
