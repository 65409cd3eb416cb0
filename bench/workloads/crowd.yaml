# For light gateways, which bring their own viewers. Half leave for 20 s, and later the replica freezes.
topics: 700000
viewers: {count: 0, topics_each: 6, skew: 0.6}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 64}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 10, rate: 0.1}
  - {name: warm-up, seconds: 15}
  - {name: calm, seconds: 10}
  - {name: away, seconds: 20, away: 0.5}
  - {name: return, seconds: 20}
  - {name: freeze, seconds: 2, begin: kill -STOP $REPLICA_PID, end: kill -CONT $REPLICA_PID}
  - {name: thaw, seconds: 15}
