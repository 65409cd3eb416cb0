# For bench/viewers/slow-port/run. One process has the viewers and deliveries of one replica in 40.
topics: 50000
region_weights: [1, 40, 40, 40]
viewers: {count: 11000, topics_each: 6, sse_share: 0.1, reconnects_per_s: 11, switches_per_s: 55}
publish: {rate: 12000, array: 500, linger_ms: 4, connections: 64}
settle_s: 20
phases: [{name: warm-up, seconds: 30}, {name: calm, seconds: 10}]
