# bench/regions/trouble stops one replica of three, and starts it again.
topics: 200000
viewers: {count: 2000, topics_each: 6}
publish: {rate: 60000, array: 500, linger_ms: 2}
phases:
  - {name: start, seconds: 8, rate: 0.1}
  - {name: warm-up, seconds: 15, rate: 0.6}
  - {name: calm, seconds: 10}
  - {name: restart, seconds: 40, begin: 'touch "$TROUBLE"'}
