# Impatient publishers offer more at each step, up to several times what three small replicas store.
topics: 6000
viewers: {count: 300, topics_each: 10, skew: 0}
publish: {rate: 10000, skew: 0, connections: 6000, give_up_ms: 1000, tries: 5}
phases:
  - {name: warm-up, seconds: 8, rate: 0.5}
  - {name: warm-up, seconds: 20, rate: 1.2}
  - {name: step, seconds: 6, rate: 1.6, steps: 7, growth: 1.42}
  - {name: retries-end, seconds: 6, rate: 1.2}
  - {name: after, seconds: 5, rate: 1.2}
