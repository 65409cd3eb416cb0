apiVersion: v2
name: lantern
description: One region of Lantern, with its replicas, gateways and outbox relays
type: application
# The chart's own version. The value `image` chooses Lantern's.
version: 0.1.0
