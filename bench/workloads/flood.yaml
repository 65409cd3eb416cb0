# For bench/publishing/flood. The flood is more than replicas of one core can store.
topics: 150000
viewers: {count: 12000, topics_each: 6, skew: 0.6}
publish: {rate: 15000, skew: 0.6, array: 500, linger_ms: 2, connections: 600}
projects: 5000
flood: {rate: 300000, home: lisbon}
phases:
  - {name: warm-up, seconds: 25}
  - {name: calm, seconds: 10}
  - {name: onset, seconds: 3, flood: true}
  - {name: flood, seconds: 15, away: 0.5, flood: true}
  - {name: deaths, seconds: 12, flood: true, begin: 'sleep 1; kill -KILL $DYING'}
  - {name: after, seconds: 5}
