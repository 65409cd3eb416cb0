# bench/regions/trouble slows one replica of three for 30 s. A third of the viewers start on it.
topics: 200000
viewers: {count: 6000, topics_each: 6}
publish: {rate: 90000, array: 500, linger_ms: 2}
phases:
  - {name: start, seconds: 8, rate: 0.1}
  - {name: warm-up, seconds: 15, rate: 0.6}
  - {name: calm, seconds: 10}
  - {name: first-5s, seconds: 5, begin: 'touch "$TROUBLE"'}
  - {name: next-5s, seconds: 5}
  - {name: slow, seconds: 20}
