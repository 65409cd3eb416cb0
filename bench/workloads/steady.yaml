# For bench/viewers/steady. Each of five replicas has the viewers and the deliveries of one in a region of 40.
# The feed is a quarter of the full one, which is the share that such a replica keeps.
topics: 187500
viewers: {count: 55000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 55, switches_per_s: 275}
publish: {rate: 37500, skew: 0.6, array: 500, linger_ms: 2, connections: 300}
board: {viewers: 8250, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: warm-up, seconds: 45}
  - {name: calm, seconds: 30}
