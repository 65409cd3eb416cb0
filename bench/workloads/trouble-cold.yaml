# One home's share of the full load, in single publishes, on processes that have just started.
# The first phase warms the generator, and bench/regions/trouble then starts every replica again.
topics: 200000
viewers: {count: 2000, topics_each: 6}
publish: {rate: 30000, connections: 2000}
phases:
  - {name: generator, seconds: 14, rate: 0.4}
  - {name: quiet, seconds: 2, rate: 0}
  - {name: starting, seconds: 12, rate: 0, begin: 'touch "$TROUBLE"'}
  - {name: first-5s, seconds: 5}
  - {name: next-10s, seconds: 10}
  - {name: warm, seconds: 10}
