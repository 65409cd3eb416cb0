# A leader whose clock ran fast expired events early

**Found by** the simulator's judge, in seeds 213 and 222 of `CrowdedDiskTest`'s twice-filled disks, at 25a54f26. The log expired 20 and 31 ms before a `retention` of 4 minutes had passed.

**A wrong guess.** Both runs had held about 200 elections, so the lane's clock was thought to gain at each. A trace of seed 213 showed that it does not. After 273 s and 196 terms it was 11 ms ahead, which is less than two of the machines had gained. The lane's clock had not decided the expiry either: it allowed position 238, and the entry said 249.

**Cause.** The leader times each region's receipts by its own clock, and waited exactly `retention`. In that run two of the three clocks ran 95 and 123 parts per million fast, which is 23 and 30 ms in 4 minutes. The wait for the next entry usually hides so little.

A real server adds 1.5 s to `retention` for cursors that lie unread in a socket, and the simulator does not. So on real machines the error came out of that allowance first.

**Fix.** Every wait for `retention` is longer by 500 parts per million, which is the most that NTP changes a clock's rate. That is 0.3 s by default.

**What remained in 0.7.0.** The allowance stopped at 1 s, since an event had also to expire within 5 s after `retention`. No rule can meet both limits over days on a clock that is not corrected. With a `retention` over 33 minutes, the clock had to keep within 1 s over that time.

A second model looked for a way to close that, and built none of these.

| Option | Why not |
|---|---|
| No cap on the allowance | With a right clock and a `retention` of 7 days, resets would come 5 minutes late, where 5 s is promised |
| A cap of 4.1 s | It fits only the marked test's 150 minutes. With the server's own 1.5 s it also breaks the 5 s |
| The wall clock as a second witness | On a machine that is not corrected, it gains just as much |
| Other replicas' clocks | A cluster of one has none, and all may gain together |

**The second fix** is that first option, with a change of the promise. An early reset loses events that a client was owed, and a late one costs only disk. So the cap is gone, and a reset is promised by `retention` + 5 s + 0.05% of `retention`. Up to 33 minutes nothing changes.

**Tests.** `FastClockTest`, which needs no election, and `LateExpiryTest#aClockThatRunsFastExpiresNothingEarly`, with a `retention` of 150 minutes.
