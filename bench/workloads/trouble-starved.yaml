# bench/regions/trouble starves one replica of three for 25 s.
topics: 200000
viewers: {count: 2000, topics_each: 6}
publish: {rate: 120000, array: 500, linger_ms: 2}
phases:
  - {name: start, seconds: 8, rate: 0.1}
  - {name: warm-up, seconds: 15, rate: 0.6}
  - {name: calm, seconds: 10}
  - {name: first-5s, seconds: 5, begin: 'touch "$TROUBLE"'}
  - {name: starved, seconds: 20}
