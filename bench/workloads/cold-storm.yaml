# 15,000 viewers return at once after 9 minutes, to a log that is no longer in the page cache.
# VIEWED_DATA names the data folder of their replica, which must be on the leading machine.
topics: 750000
viewers: {count: 18000, topics_each: 6, skew: 0.6}
publish: {rate: 150000, skew: 0.6, array: 500, linger_ms: 2, connections: 64}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: start, seconds: 10, rate: 0.1}
  - {name: warm-up, seconds: 20}
  - {name: away, seconds: 520, away: 0.834}
  - name: evict
    seconds: 20
    away: 0.834
    begin: find -L "$VIEWED_DATA" -type f -exec dd if={} iflag=nocache count=0 status=none ';'
  - {name: return, seconds: 30}
  - {name: after, seconds: 60}
settle_s: 120
