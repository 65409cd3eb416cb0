# Last resorts for what the outbox cannot see

Triggers see every change to the database. They do not see a publish that bypasses it, an event that misdescribes its change, or an application that has moved away. Each of those left a page wrong with no end. Three checks were built for them, and two were kept.

- **The sweep** (`Sweep`) asks Lantern for the last number of 1,000 boards a second. A board that is behind its topic gets a row that asks for a reset. It is [the scrub](outbox.md) come back, five times as fast, and beside the triggers instead of in their place. Numbers up to the generation are left alone, so a restore causes no second wave of reloads, and a fresh copy of a database does not disturb the original's boards.
- **A reload of each `live` page** after 5 to 10 minutes ended the other two, and was [undone](bugs/known-app-moved.md).
- **A watch on standbys** (`Standbys`) reloads pages when one has left and edits have stopped. It took that reload's place for a promotion, and misses other moves.

[Owners](topic-owners.md) later replaced the sweep, and [a pulse and a checksum](pulse-and-checksum.md) ended the other two.

## Options

| Option | Why not |
|---|---|
| The home refuses other publishers on a topic that a relay has claimed | It is the only way to show no foreign event at all. It needs a new field in the protocol, and a stored bit for each topic in a new disk format |
| Heartbeats list the events that the relay sent | Every viewer would get a list that grows with the whole home's edits |
| The relay marks its events | Data must arrive byte for byte |
| Pages reload every 15 s | That is 130,000 loads a second for 2 million pages, which is the polling that Lantern replaces |
| Pages reload soon after their home's edits stop, as they do when the application moves | A board with many viewers and few edits would be loaded by all of them after each edit |
