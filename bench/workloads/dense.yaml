# 16,000 viewers on each replica of five regions. For the layout one-region, add
# --set viewers.count=640000 --set board.viewers=96000 --set viewers.reconnects_per_s=640
# --set viewers.switches_per_s=3200 --set publish.connections=600.
topics: 750000
viewers: {count: 3200000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 3200, switches_per_s: 16000}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 400}
board: {viewers: 480000, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: cold, seconds: 5}
  - {name: warm-up, seconds: 40}
  - {name: calm, seconds: 30}
settle_s: 40
