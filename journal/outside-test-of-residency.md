# An outside test of residency, support and the libraries

A model that had written none of the code tested 4d1bc1e8 to 6b1ac160 for 45 minutes, on real processes. No event was lost, repeated or reordered, and no refused publish was stored.

## What it found

- **Residency leaks through stale files and missed orders.** A wider list needs no order, so a restart on an old file widens it, and mending the file does not narrow it again. [The entry on residency](residency.md) and [the known issues](../docs/known-issues.md) say what is mended.
- A replica that had missed the order called a kept value `unused`.
- `lantern init --pods` was ignored on an existing folder, and took a region named `no`, which Helm reads as false. Both are now refused.
- Commands escape control characters in names, but not U+202E, which reverses the text after it.

## What held

- Python, Java and the fallback to event streams each got 8,403 exact events through 14 faults.
- None of about 38,000 requests with revoked tokens passed, through cuts, restarts and rebuilt homes.
- Regions of 16 and 17 showed no lasting stall. One event took 9.9 s behind a backlog, with no control.

It did not try browsers, the console, TLS, regions of 32 or more, or thousands of sockets.
