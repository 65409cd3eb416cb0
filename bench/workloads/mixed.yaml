# One server: 3 of 5,000 topics each, watched and published unevenly. The rate gives about 20,000 deliveries a second.
topics: 5000
viewers: {count: 10000, topics_each: 3, skew: 1.0}
publish: {rate: 3300, skew: 0.8, array: 1000, connections: 12}
phases:
  - {name: idle, seconds: 5, rate: 0}
  - {name: warm-up, seconds: 25, rate: 2}
  - {name: settle, seconds: 2}
  - {name: steady, seconds: 10}
  - {name: ramp, seconds: 3, rate: 2, steps: 16, growth: 1.2}
stop_above_ms: 1500
settle_s: 10
