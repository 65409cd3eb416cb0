# Three small faults in the relay's set-up

**Found by** a model reading the outbox's code.

| Fault | Cause | Fix |
|---|---|---|
| The application's statement triggers fired several times a second | The relay checked its rights by running statements that change no row | It only explains them, which checks the same rights |
| A dropped index on `txid` stayed away, so each poll read the whole outbox | The index was added only together with the column | It is added whenever no index starts with that column, under a name that neither another table nor a dump has |
| Under the systemd unit, `sslmode=require` verified nothing | `ProtectHome=yes` hid `~/.postgresql/root.crt` | `ProtectHome=read-only` |

**Tests.** "an idle relay fires none of the application's statement triggers" and "adds the index on txid again" in `outbox-migrations.test.ts`. The unit has not been run.

**Cost.** Under systemd, the relay can read what its user may in home folders.
