# One release's healthy outbox kept another's from paging

**Found by** a model that was testing the chart's alerts with real relays and Prometheus.

**How it showed.** One of two databases stopped, and `LanternOutboxStalled` stayed silent.

**Cause.** The rule groups by `database`, and the chart set no such label.

**Fix.** The chart labels relays with their namespace and release.

**Test.** `clients/test/deployed-labels.test.ts`.

**Cost.** None.
