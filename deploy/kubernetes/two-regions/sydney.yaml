# Values for the cluster in Sydney, whose pods are in 10.2.0.0/16. Most viewers are here.
networkPolicy:
  otherRegions:
    - ipBlock: {cidr: 10.1.0.0/16}
gateways: {enabled: true, min: 2, max: 20}
monitoring: {enabled: true}
