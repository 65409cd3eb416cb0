# For bench/viewers/compression. 10,000 viewers of one topic get an event of 19 kB twice a second.
topics: 1
viewers: {count: 10000, topics_each: 1, skew: 0}
publish: {rate: 2, skew: 0, connections: 2}
payloads:
  - {kind: edit, bytes: 19000, weight: 1}
phases:
  - {name: warm-up, seconds: 12}
  - {name: calm, seconds: 15}
