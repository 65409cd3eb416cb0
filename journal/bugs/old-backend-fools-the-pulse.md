# An idle backend on the old database kept pages `live` and wrong for good (now bounded)

**Found by** a model that was following other testers' leads. An application moved by `pg_dump`, and left its relay and one idle backend behind. That backend's pulse went on, and an open page never learned of the move.

**Cause.** The pulse shows only that some backend reaches the database. Nothing in the old database can show more. Only the backend that serves the page knows.

**Fix.** A heartbeat says `quiet` once nobody has edited the database for 30 s. A page that hears it loads its snapshot again, ever more rarely. A snapshot from another database has no run, so the page stops saying `live`. That also bounds the case of an application with no pulse.

| Not chosen | Why |
|---|---|
| A pulse that follows real traffic | An application that is merely idle would say `lagging` |
| A new generation when edits stop | It would reach pages of 0.6.0 too, but reload every page at every pause, and turn each board's next edit into a reset |

**What is left.** Until its next look, the page is `live` and wrong: about 45 s for a new page, and up to 11 minutes for one that has looked twice. So the tests that allow 15 s are still marked.

**Tests.** "such a page does not stay live for good" in `outbox-blind-spots.test.ts`, and one in `heartbeat.test.ts`.

**Cost.** While a whole database is quiet, each page loads twice in its first 4 minutes, and then once in 8 to 11 minutes. With 10,000 open pages that is about 18 loads a second. A database with an edit every 30 s pays nothing.
