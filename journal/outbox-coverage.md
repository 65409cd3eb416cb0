# What an outbox relay has not seen counts as late

A heartbeat names the boards whose rows have waited over 5 s. The relay used to count a row's age from when it first met it, and to trust its list for ever after one full scan. So it said "on time" after a restart, and after it had dropped boards for lack of room.

Each home's backlog now keeps one time (`Coverage`): every row that was committed before it has been offered and kept.

- A full scan that dropped nothing sets it to the scan's start. The scan must begin after the first poll has ended, or a row could fall between them.
- Polls move it on, until a board is dropped.
- A row that is met for the first time is dated by it. Before the first scan its age is unknown.
- When the time is over 5 s old, every board is late.

This replaced the rule that all rows are late in a run's first heartbeat.

## Options

| Option | Why not |
|---|---|
| A timestamp in each row | It changes the application's table, and says nothing of rows that were never read |
| No heartbeat until the relay has seen everything | Rows are sent only after a heartbeat, so a backlog too large to hold would never drain |
| Trust only full scans | They are slow under a long snapshot, so pages would lag during every backup |
