# A region of 24 meets a storm and a starved quarter, six times over, so that one run can compare settings.
topics: 450000
viewers: {count: 264000, topics_each: 6, skew: 0.6, sse_share: 0.1, reconnects_per_s: 264, switches_per_s: 1320}
publish: {rate: 90000, skew: 0.6, array: 500, linger_ms: 2, connections: 360}
board: {viewers: 40000, rate: 2}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: cold, seconds: 5}
  - {name: warm-up, seconds: 35}
  - {name: away-1, seconds: 10, away: 0.3}
  - {name: return-1, seconds: 15}
  - {name: slow-1, seconds: 15}
  - {name: well-1, seconds: 15}
  - {name: away-2, seconds: 10, away: 0.3}
  - {name: return-2, seconds: 15}
  - {name: slow-2, seconds: 15}
  - {name: well-2, seconds: 15}
  - {name: away-3, seconds: 10, away: 0.3}
  - {name: return-3, seconds: 15}
  - {name: slow-3, seconds: 15}
  - {name: well-3, seconds: 15}
  - {name: away-4, seconds: 10, away: 0.3}
  - {name: return-4, seconds: 15}
  - {name: slow-4, seconds: 15}
  - {name: well-4, seconds: 15}
  - {name: away-5, seconds: 10, away: 0.3}
  - {name: return-5, seconds: 15}
  - {name: slow-5, seconds: 15}
  - {name: well-5, seconds: 15}
  - {name: away-6, seconds: 10, away: 0.3}
  - {name: return-6, seconds: 15}
  - {name: slow-6, seconds: 15}
  - {name: well-6, seconds: 15}
settle_s: 20
