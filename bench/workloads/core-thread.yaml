# For bench/regions/core-thread. Every lane is written in every round, so replicas trade as many messages as
# at the full load, though they are smaller. Most publishes are the large region's.
region_weights: [8, 1, 1, 1, 1]
topics: 20000
viewers: {count: 2000, topics_each: 6}
publish: {rate: 9000, array: 50, linger_ms: 4, connections: 400}
phases:
  - {name: start, seconds: 6, rate: 0.05}
  - {name: warm-up, seconds: 16}
  - {name: calm, seconds: 10, begin: 'PHASE=calm $SAMPLE &'}
  - {name: rest, seconds: 4, rate: 0}
  - {name: idle, seconds: 10, rate: 0, begin: 'PHASE=idle $SAMPLE &'}
