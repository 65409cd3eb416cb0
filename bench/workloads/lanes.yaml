# For bench/publishing/lanes. The homes are uneven: one of the four small ones has half of their feed.
region_weights: [2, 4, 2, 1, 1]
topics: 100000
viewers: {count: 4000, topics_each: 6}
publish: {rate: 30000, array: 100, linger_ms: 2, connections: 128}
phases:
  - {name: start, seconds: 4, rate: 0.2}
  - {name: warm-up, seconds: 10}
  - {name: calm, seconds: 10, begin: 'sh $SAMPLE before'}
  - {name: death, seconds: 5, begin: 'sh $SAMPLE after'}
