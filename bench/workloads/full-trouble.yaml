# One large region has all the viewers, and four small homes feed it. Start the run as soon as every
# replica is ready. Whoever owns the machines causes the faults, at these times.
region_weights: [1, 1, 1, 1, 1]
topics: 750000
viewers: {count: 440000, topics_each: 6, skew: 0.6}
publish: {rate: 150000, skew: 0.6, connections: 400}
payloads:   # 400 bytes on average
  - {kind: edit, bytes: 360, weight: 979}
  - {kind: text, bytes: 1500, weight: 20}
  - {kind: blob, bytes: 6000, weight: 0.9}
  - {kind: blob, bytes: 52000, weight: 0.1}
phases:
  - {name: cold, seconds: 5}
  - {name: warm-up, seconds: 55}
  - {name: calm, seconds: 30}
  - {name: starving, seconds: 5}   # 90 s: one replica that has no clients is starved
  - {name: starved, seconds: 25}
  - {name: restart, seconds: 40}   # 120 s: it gets SIGTERM, and is started again
  - {name: deaths, seconds: 30}    # 160 s: 13 of the 40 are killed
settle_s: 60
