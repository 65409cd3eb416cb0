# A revoked token could still read and write

This was never released. A model that tested from outside found the first case, and the guide admitted the other three.

| Case | Cause | Fix |
|---|---|---|
| A gateway or region catches up | A thread that had once known a home knew it for ever | Knowing needs proof under 3 s old |
| A process restarts in a cut of over 10 s | It then judged by a disk of unknown age | A copy of unknown age judges nothing |
| The admin port | It never asked | It asks one of the port's threads |
| The only home is rebuilt | Nothing remembered | Tokens older than every home are void |

## Options for a process that is behind

| Option | Fate |
|---|---|
| Refuse while the lag is over a limit | Not built. Every backend with a `sub` would be refused through each catch-up, though it never revokes |
| The leader judges each publish's token | Not built. It needs a new field on three links, and does nothing for reads |
| Ask the home about each token | Not built. A storm on a lagging region would send five publishes for each viewer |
| Ask the home for its count of notices | Chosen. It costs two publishes a second for each thread and lagging home |

The price is that one missing notice holds back every revocable token's new requests to that home.

## Options for a rebuilt home

A rebuilt home cannot be told from a new one. So any rule that keeps a revoked token out also voids a new cluster's earlier tokens. The first version voided them under `--form` too. Test suites often backdate `iat`, and this project's own did, so `--form` now voids nothing. A token with no `iat` is spared, since 0.5.0's manual shows one.

Whether a history voids older tokens is a mark in its epoch, because only the epoch reaches every gateway together with the history. That leaves such an epoch 22 random bits beside its second, in place of 30.

## Wrong guesses

Sampling the cut once a tick seemed enough. On real processes a gateway then passed two reads just after its replica returned. A read now checks the cut itself. That was not all: a replica that has just started reports a cut, so its gateway served as in one. A process that becomes ready again now waits as one that starts does.

A refusal that the upgrade is unfinished seemed to prove that nothing was revoked. In `revoking` seed 6220024, a gateway in a cut believed that long after the level had risen. It now counts only outside a cut, and from a home that has never shown a notice or a count.

## What is left

In `revoking` seed 6230022, an open subscription was sent an event 18 s after its token's revocation. Its gateway reported the home as cut off, with an unknown lag. The promise allows that, so the simulator's new rule for an unknown lag now covers only new requests.

**Tests.** `RevokingTest`, and `revoking.test.ts` on real processes.
