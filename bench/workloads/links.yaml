# For bench/regions/links, which adds the fault. Only Lisbon publishes its third of the rate, and that is
# 48 Mbit/s once compressed.
topics: 768
viewers: {count: 12, topics_each: 256, skew: 0}
publish: {rate: 3000, skew: 0, array: 20, linger_ms: 1}
payloads: [{kind: blob, bytes: 8000, weight: 1}]
phases:
  - {name: warm-up, seconds: 20}
  - {name: fault, seconds: 20}
