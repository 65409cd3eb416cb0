# The generator said "Nothing lost" without its last tallies

**Found by** [reading the five-region run](../reading-the-five-region-run.md). Of Sydney's 400,000 viewers, the figures by replica counted 100,000.

**Cause.** The conductor took a broken connection for a load process's `Bye`. That failed a run at any time but its end, when a `Bye` is due. And a load process closed its socket with pongs unread or on their way. Such a close is a reset, which discards what the kernel has yet to send. Both are shown by tests. That they caused this run's loss is inferred, from a loss that grew with the round trip.

**Fix.** A load process reads until the conductor closes, which the conductor does once it has the process's `Bye`. A connection that ends sooner fails the run, with the host's address and no verdict. Two more ways to pass for finished are gone: a failed crew said `Bye` too, and a note that could not be packed was skipped in silence.

**Test.** The three cases of `LastWordTest` failed before the fix.

## What that run's verdict covers

A process sends its notes in order over one connection, and the conductor awaited every process's answer to the audit. So all that a process handed in before its last answer arrived.

| Check | Covered |
|---|---|
| Each subscription ends at its topic's last acknowledged number | All 12,305,000: six for each of 2,000,000 viewers, 300,000 of the board and 5,000 slow ones. The first round found 659 behind or wrong, and the second none |
| Its events match the acknowledged ones, by digest | Those that were read from the first event with no violation. A board that a viewer switched to later has no digest, as in every run |
| Each publish has an outcome | All 34,234,615: 34,199,859 acknowledged, 34,756 refused and none unknown |
| No gap, repeat, changed byte, unasked event or reset, as each delivery is read | The 220 s of the phases. A thread hands in its tally at its first tick of each second, and the second round began at second 222 or later. Only a thread that answered both rounds with no tick between them could have kept an earlier tally |
| The same after the phases | Not for the processes that were cut short, from the second of their last answer on |

So a gap, repeat or reset among the last deliveries, such as those that the 659 lacked, could have gone unreported. The audit would not show it, since a viewer that sees one gives up its digest.

The figures by replica, the times of return and the count of viewers that never came back are partial in every phase, because they are sent last.
