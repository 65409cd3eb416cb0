# The application's part: a pulse and a checksum

**Problem.** Two wrong pages could not be seen from inside Lantern: [an application that has left its relays](bugs/known-app-moved.md), and [an event that misdescribes its change](bugs/known-misdescribed.md). In both, the relays and the page get the same inputs as when all is well. So the application must add an input, and the manual's recipe must be what adds it.

## The pulse

The backend calls `lantern_pulse()` every 3 s. While that is over 7 s old, heartbeats call every board late. Pages of 0.5.0 understand that, and nothing reloads.

| Where the time is kept | Verdict |
|---|---|
| A table or a sequence of its own | `pg_restore --clean` of an earlier dump could not drop the relay's schema |
| A row in `outbox`, which needs no new rights | The relay counts inserts there as edits, and a partitioned outbox may refuse the row |
| `NOTIFY`, or an advisory lock | Neither passes a pooler |
| **A row of `lantern_generations` that matches no home** | Chosen. The function runs with its owner's rights, and serves only roles that may update `boards` |

`fetchBoard` could have started the pulse by itself, so that nobody forgot it. But snapshots may come from a standby, and the pulse must go where edits go. So the recipe wraps the pool.

**The watch on standbys stays, and a pulse does not turn it off.** An old fleet that stays up after a move goes on sending the pulse to the old database. After a promotion, the watch still catches that. Turning it off would have ended [its needless reloads](bugs/backup-starts-generations.md), and made the recipe less safe than it was.

## The checksum

| Option | Verdict |
|---|---|
| The application hashes in `onEvent`, and throws | It works with any client. But PostgreSQL 15 and browsers share only SHA-2, which a browser gives later, and not at all on a plain `http://` page. `useBoard`'s `apply` cannot wait |
| A sum over bytes, in SQL | A row for each byte of the board, at each edit |
| `md5(cards::text)`, and the client spells `jsonb` as PostgreSQL does | Chosen first, and [wrong](bugs/cached-torn-snapshot.md): a page cannot spell `1.50` |
| **MD5 of a canonical form, which an SQL function and the client both write** | Chosen. The schema gains one function, and the page one option |

An event with no checksum fails if the snapshot had one. Code that forgets the checksum is the code most likely to misdescribe its change.

The checksum would also mend pages after a mistake of the relay's, and so hide it. The outbox's other tests therefore take it out of their snapshots.
