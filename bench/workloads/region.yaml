# For bench/regions/region. At this rate every lane is written in every round, so replicas trade as many
# messages as at the full load, though they are smaller.
topics: 20000
viewers: {count: 1000, topics_each: 6}
publish: {rate: 3000, array: 20, linger_ms: 2, connections: 32}
phases:
  - {name: warm-up, seconds: 50}
  - {name: idle, seconds: 15, rate: 0}
  - {name: calm, seconds: 15}
  - {name: deaths, seconds: 10, begin: 'kill -KILL $DYING'}
