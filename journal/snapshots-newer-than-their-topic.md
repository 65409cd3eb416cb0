# A page may be `live` behind its topic

A page whose snapshot had a lower number than the topic's last reset loaded again until that changed. It could not tell an old snapshot from a reset that its database had never sent. So the relays had to make the right database's number the last, and [each rule for that](bugs/sweeps-reset-each-other.md) left an order of sweeps in which the wrong one won.

The page can tell. A snapshot names the last heartbeat that its database had written. If that was written after the page saw the topic's number, the snapshot holds every edit that had been sent by then, whatever its own number is (`Landmark`).

- The page reads the heartbeats' head while its home is `live`. The next may be written already, and the one after may follow at once. The third comes 5 s later, which covers the second that `live` allows.
- It then treats the number as it does a generation's: it skips all up to it. The board's next edit is refused with `wrong_seq`, and comes as a reset.
- A board below such a fence, like one that does not exist, has no event of its own above it. Any that comes makes the page load again.

It no longer matters to a page which database has the last word. A deleted board's pages become `live` too, and stop loading.

**Cost.** Each page that opens on such a board waits 10 to 15 s, and loads about six times meanwhile. Pages of 0.4.0 still need the right database to win, so the sweep's rules stay.

## Options

| Option | Why not |
|---|---|
| A board that was copied in gives way | The relay sees the same rows if the application follows the copy |
| Let the edited database answer twice | With three idle ones it must answer three times, and none knows how many there are |
| Believe the second load | A cache or a standby gives the same old snapshot twice |
