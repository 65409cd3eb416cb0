# Far more is offered than the region can take.
topics: 200000
viewers: {count: 2000, topics_each: 6}
publish: {rate: 20000, array: 500, linger_ms: 2, connections: 400}
phases:
  - {name: warm-up, seconds: 15}
  - {name: calm, seconds: 5}
  - {name: overload, seconds: 600, rate: 25}
  - {name: first-2s, seconds: 2}
  - {name: after, seconds: 10}
