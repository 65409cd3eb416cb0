# One judge of witnesses

A leader, a recovery and a notary each had their own test of whether the home had gone back. They treated an unknown epoch in three ways, only seals had a term, and only clients kept their evidence. Six bugs came from those differences.

Every witness now hands over [testimony](../design/consensus.md#witnesses), and `RollbackJudge` is the only test.

| Also considered | Why not |
|---|---|
| One kind of testimony, the newest entry's id | An unknown epoch must count when a region shows it, and must not when a stray or a drill's client does. A trimmed entry is a loss only if its witness has compared it |
| Make every process hold a seal | A seal is seconds behind a gateway's position, and is void under a lost key |
| Acknowledge each testimony | It crosses up to three links and a thread. Repeats need no state on the way, and a sound one is needed again after the next rollback |
| Judge the rollback guard there too | It knows what one disk has synced, and not what has committed. It is read before the replica may vote |
