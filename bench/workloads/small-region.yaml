# For bench/regions/small-region: single publishes, of which nearly every one is watched.
topics: 1000
viewers: {count: 300, topics_each: 3}
publish: {rate: 1500, connections: 256}
phases:
  - {name: warm-up, seconds: 40}
  - {name: calm, seconds: 15}
