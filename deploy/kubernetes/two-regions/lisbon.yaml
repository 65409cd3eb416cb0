# Values for the cluster in Lisbon, whose pods are in 10.1.0.0/16. The application's database is here.
networkPolicy:
  otherRegions:
    - ipBlock: {cidr: 10.2.0.0/16}
outbox: {enabled: true}
monitoring: {enabled: true}
