# One home's share of the full load, in single publishes, from the moment that it is ready.
topics: 200000
viewers: {count: 2000, topics_each: 6}
publish: {rate: 30000, connections: 2000}
phases:
  - {name: first-5s, seconds: 5}
  - {name: next-10s, seconds: 10}
  - {name: warm, seconds: 10}
