# `LanternPublishesFail` stayed silent while half of all events were refused

**Found by** a model that was following the manual, with a real Prometheus.

**How it showed.** With arrays of 1,000 over a full link, 54% of the events were refused, and the rule saw 0.12%.

**Cause.** A request that is refused unparsed counts once in `lantern_publishes_total`, and a stored one counts once for each event. A request that missed its `Lantern-Window`, or was refused as its socket was accepted, was not counted at all.

**Fix.** `lantern_publish_requests_total` counts each request once, and the rule compares failed requests with all that were not callers' mistakes. The old comparison stays beside it, for replicas of 0.6.0. A missed window counts in both metrics.

`LanternCannotPublish` also needed an `up` series, which a Pending pod lacks. It now pages when Prometheus sees no replica at all. With other regions in view, `LanternCutOff` pages.

**Test.** `RefusedArraysTest` and `alerts-test.yaml`. The first used to ask the old metric for a share of events, which it cannot know without parsing what it refuses.

The other rules were tried once, with a real Prometheus over two regions, two gateways and a relay. A capped link, a bad key, a killed gateway, a stopped database, a paused replica and a lost majority each made their rules pending: eleven rules in all. None was pending before the faults.

**Set aside.** Guessing the events of a refused request from its bytes. The manual says that it counts once.

**Cost.** One more counter for each request. A publisher's first request, by which it learns the clock, now shows as a `bad_request`.
