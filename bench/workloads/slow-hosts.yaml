# For bench/regions/slow-hosts/run, which gives each scene its phases. The viewers are all in one region of 16.
topics: 50000
viewers: {count: 32000, topics_each: 6, sse_share: 0.1, reconnects_per_s: 32, switches_per_s: 160}
publish: {rate: 24000, array: 500, linger_ms: 4, connections: 128}
settle_s: 20
phases: [{name: warm-up, seconds: 30}, {name: calm, seconds: 8}]
