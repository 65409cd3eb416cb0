# For bench/viewers/people. Other users are revoked, and then 8,000 viewers return at once, three times.
topics: 750000
viewers: {count: 10000, topics_each: 6, skew: 0.6}
publish: {rate: 10000, skew: 0.6, array: 500, linger_ms: 2, connections: 20}
phases:
  - {name: revoke, seconds: 20, begin: $REVOKE}
  - {name: away, seconds: 3, away: 0.8}
  - {name: cold, seconds: 6}
  - {name: away-again, seconds: 3, away: 0.8}
  - {name: warm, seconds: 6}
  - {name: away-once-more, seconds: 3, away: 0.8}
  - {name: hot, seconds: 6}
  - {name: calm, seconds: 6}
