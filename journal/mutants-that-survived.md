# Mutants that survived

After the redesigns for level 3, nine mutants outlived their scenarios, and were taken out of CI untraced. All are back. None of the nine rules had become needless.

| Rule | Why its mutant survived | What catches it |
|---|---|---|
| A witness in an unknown epoch counts, and only an earlier epoch is no witness | The witness now also remembers the dead epoch, which is a second proof | A witness that has restarted |
| A puller, or a copier, disputes a snapshot that has parted from its copy | A witness that takes the snapshot now testifies afterwards, so the epoch ends a moment later | The witness must keep its copy until the epoch has ended |
| A crash in the middle of a snapshot is no lost disk | The epoch stayed anyway. Why was not traced | The replica must never count itself suspect |
| A listed replica is no voter with a copy | The mutant named the one scenario of its class that still passes | The whole class |
| A narrowing ends a feed before the next piece | One random seed had happened to catch it | `NarrowingUnderLoadTest` |
| Word of expiry is stored before trimming | A lane that lacks its start is now kept, and the judge only watches for drops | The lane must not lack its start |
| A copy gives up the lanes that only it holds | Its scenario did fail, by never settling, which counts only for a rule that is marked as one of progress. It is one: the bug was a home that stopped | That mark |

One attempt seemed to catch the last of these, but through a test that is marked as failing. The runner played such tests too, so any mutant that named their class counted as caught. It now skips them. The 13 other mutants that named such a class are still caught.

## Others

Two mutants that 0.6.0 had dropped are back: "The logs record the level" and "An unformed machine is no majority to other homes". Their scenarios assert the rule itself, and not a client's wrong answer.

Two mutants of rosters survived once rosters were renewed under a short retention. Their rules still matter before an upgrade has finished, so their scenarios now run at level 2 too.

Once witnesses kept their evidence across a restart, the table's first two needed a witness that had never held the dead epoch. And once a tab could go with no leave, the mutant of leaves needed `TabVersionsTest`.
