# Seals

## The problem

If every machine of a home goes back to a block snapshot, the home boots on the same bytes as after a power cut. It kept its epoch and gave numbers out again, and subscribers skipped events with no reset. [Other regions, gateways and the rollback guard](an-epoch-at-every-recovery.md) could contradict it. With one region, or with every region restored, nobody could. Clients outlive such a restore, but a cursor proved nothing.

## Options

| Option | Result |
|---|---|
| An epoch at every recovery | No gap, but every power cut resets every viewer. [Tried earlier](an-epoch-at-every-recovery.md) |
| A term or hash in each cursor | It proves that what a viewer saw still exists, and not that nothing else was lost. A viewer leaves at 5, event 6 is acknowledged and lost, and the viewer returns with a valid cursor. In a model of 200 small histories that went back to block snapshots, it cut the silent gaps only from 165 to 100. It also costs 8 bytes for each topic, and about 20 for each frame |
| Believe a cursor that is past the head | Any reader could then reset a whole home |
| **A signed statement of each lane's position, which any client can bring back** | Chosen. One witness ends the epoch for everyone, including clients that know nothing of seals. Topics and events cost nothing more |

The model and a first prototype, with no signature or wire format, came before this build. That prototype passed seals straight to the leader's disputes, which believe any claim that has been trimmed. Old, sound seals then ended 10 of 10 epochs. So seals have their own judgement, in which a trimmed entry is sound.

## Choices in the build

**Who clears a seal.** A client may not be given a new seal before its old one is judged, or it loses the evidence. These ways were only reasoned about:

| Way | Why not |
|---|---|
| Send every seal to the home | If each of 40 replicas seals its own newest commit each second, a storm brings 1,000 different seals of a home to each of 200 servers. Each needs eight reads of 256 KiB |
| Hold the publish's reply until the verdict | A seal would then delay publishes, and fail them |
| Judge by the lineage alone, at the edge | It needs no read, but misses a revert with memory, which leaves no landmark |
| Seal one lane for the whole home | It is a fifth of the size, but lanes end their epochs separately. A lane that another witness had ended would hide the loss in the others |

Instead all replicas seal the same entries, one for each 2 s of a lane's clock. A server that has held a seal of each period then knows every recent seal by its entries, and clears it with no message and no signature check. A forged seal with known entries gains only what a client with no seal is given.

**One rule on every hop.** A gateway is a client of its replica, and a replica is a client of the home. So there is one class for all three, and no message needs an id, a timeout or a retry. The price is up to 800 ms on each hop.

**A follower may judge, but only the leader ends an epoch.** The follower's wait for its lanes to be level rests on clocks. The leader judges the entry again, and its verdict rests only on Raft.

**The key is in the log.** `auth`'s secret would not do, since clusters may have none, gateways hold it, and it is rotated. A rebuilt home draws another key, which is right, since it has another epoch too.

## Wrong guesses

- The first design ended an epoch whenever a signed seal said that a later epoch had replaced it. A drill on backups draws such an epoch under the same key, so one of its clients could have reset the real home. The seal now says where the former epoch ended, and counts only if this history went back from there.
- A seal first named only the one epoch before its own. A tester changed the epoch twice after a snapshot, and 24 of 24 cursors were given twice. A seal now names three. Naming all 16 that a lineage remembers would take over 3,000 characters. Trusting a later date instead would need no list, but a drill's epoch has a later date too, so it would end a sound epoch.
- The prototype ended "the leader's epoch". With a new epoch written but not yet committed, a second witness would have ended that one too. A claim is now judged only when all that was written has committed.
- Answering the `heartbeat` request with its usual `ping` would have sent a returning viewer's first answers before its replay, in a write of their own. A request with `seal` gets no `ping`.
- The first test on real processes restored a rollback guard that `lantern dev` does not use. The real guard caught the rollback, and one test passed with no seal involved. Each test now asserts first that the home alone gives the lost cursor out again.
- With a new entry each second, and a question each 800 ms, a desk was expected to miss none. But two such paces in a row skip some, and up to 5 of 90 returning clients had to wait for the home. The period is now 2 s.
- A seal kept its entries unpacked, at up to 4 KiB for a forged one. A connection holds its seals until they are cleared, so they are now kept as bytes.
- All replicas were thought to seal the same entries. But a notary that starts in the middle of a period, whose first entry has left memory, seals a later one. In seed 57 of `strays` a client's seal of entry 430 was cleared, and replaced by one of 428. Nothing had been rolled back, but the client could no longer have shown the loss of 429 or 430. A notary now keeps the later entry of any sound seal. Holding the seal back until the next period would also do, but makes its holder wait.

## What it costs

`clients/bench/seals.ts` gives the client port's CPU time with a seal, against without. Each row is one run of 60 alternating rounds, as median and quartiles. The machine's load was over 100, so rows differ by about as much as the effect. TLS was off, and would add to both sides of a reconnect.

| Build, and clients | A reconnect | A publish with the header |
|---|---|---|
| The first, no tokens, each frame in a packet of its own | 1.10 (1.02 to 1.16) | 1.22 |
| The frame is encoded once for each seal; a viewer's frames come together | 1.07 (1.01 to 1.13) | 1.24 |
| The same, with tokens | 1.09 (1.03 to 1.14) | 1.27 |
| A desk also remembers the texts that it has cleared; with tokens | 1.04 (0.93 to 1.13) | 1.19 |

A publisher sends the header once a second, so that is about 10 µs a second for each. An event costs nothing more. A viewer gets about 320 bytes for each home every 25 s. A replica whose clients take seals exchanges two messages of about 230 bytes with each other home every 800 ms.

The load generator's clients carry no seals yet, so no storm at scale has been run with them.

## Seeds

Every world's clients carried seals, and one forged them. No seed lost an event, or ended an epoch without cause.

| Kind | Seeds | Commit | Failed |
|---|---|---|---|
| `strays`, `files` | 200 each, from 100000 | fc340882 | None |
| `rollbacks` | 300 from 100000; 60 from 400000 | fc340882; 4e67e397 | None. Seals ended 3,509 lanes' epochs |
| `columns` | 200 from 200000 | 3f66a678 | 200147 and 200172, by [a bad sector](bugs/bad-sector-holds-the-level-back.md). In 200169 a piece reached a region twice |
| Random faults | 500 from 300000 | 54daf1c8 | In 300057 and 300238 a piece reached a region twice |

Each of the three second copies came within a second of a replica's disk going back after its vote. Their cause was not found, and no run without seals was made to compare with.
