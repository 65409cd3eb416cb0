# A region that could not keep up filled the home's disks

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** The links into one region carried an eighth of the feed. Nothing expired anywhere, and after 73 s the home refused a quarter of its own publishes.

**Cause.** `max_hold` and the shortage rule applied only to an absent region, and any report made a region present.

**Fix.** A region that has lacked an event for `max_hold` and 5 s is left out of what was reached, once. The event's age is read from the log, so a restart changes nothing. In a shortage, a region that is over 5 s behind gives way as an absent one does.

| Option | |
|---|---|
| The region stops counting until it has caught up | It would start each snapshot at the oldest entry, which the next trim removes, and might never finish one |
| Expiry follows `max_hold` behind the log's end | The same race, and the disks stay at their fullest |
| Release all that was held, and start a new hold there | Chosen. The log's start then stands still for `max_hold` |

**A wrong guess.** The age alone seemed enough. But a home that restarts may never hear a region behind a one-way cut, and cannot blame the age on a region whose position it does not know: another may have held the log. So a region that reports and gets no further is recorded in the log, as an absent one is.

**Test.** `SlowRegionTest` and `LateExpiryTest`.

**Cost.** Such a region's viewers are reset, each time that it falls `max_hold` behind. In a shortage they may be reset once it is a `retention` behind. If a region that was still advancing falls silent just as its whole home restarts, its hold starts again, once.
