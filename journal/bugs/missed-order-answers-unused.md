# A replica that missed a narrower list called a kept value `unused`

**Found by** a model testing residency on real processes.

**How it showed.** A replica was down during `lantern config apply`, and came back with the wider list. `/v1/value` gave `no_value` and `unused` for values acknowledged since. Its publishes to that home got 200.

**Cause.** Nobody feeds such a replica, so it served its old copy as any region that is cut off does. Its history pages said `lag_ms: null`, but a value has no such field. The home checked no forwarded publish against its list.

**Fix.** `/v1/value` gets 503 while the process's file bars a home that it does not hear. The home refuses all but revocations from or through an unlisted region. It answers `home_unreachable`, which needs no new peer format.

**Tests.** "a replica that missed the order" in `residency.test.ts`, and the two `ResidencyTest#theHomeRefusesAPublish…` scenarios with their mutants.

**Later.** `/v1/value` now [shows its lag](value-hid-its-lag.md) in every region.
