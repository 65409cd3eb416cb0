# Refusing tokens that have a name and no date

**Problem.** Lost revocations are made up for by date: a token that is older than every home is void. A token with a `sub` or `jti` and no `iat` has no date, so it [worked again](bugs/undated-token-revives.md) after such a loss. Refusing it ends that, and breaks every issuer that leaves `iat` out. So the refusal waits for feature level 4, and that level must not rise by itself under those issuers.

Nothing here was timed. The designs were weighed by the cases that they get wrong.

## Where to refuse

| Option | Outcome |
|---|---|
| In `TokenClaims`, with the other checks of claims | The first plan. Verdicts are remembered, open connections are not checked again, and the simulator runs none of that code |
| In `Revocations`, as one more way to be void by date | Chosen. Every port already asks it, it can end open connections, and the simulator's judges watch it |

## What counts as in use

| Option | Outcome |
|---|---|
| An hour after the last request | Misses a quiet connection with a token that lasts a day. It would be refused at its next reconnect |
| Until the latest `exp` that was seen | Covers that with no count of connections. But one test token that lasts for years would hold the level back until a restart |
| An hour after the last request or open connection | Chosen. It costs a counter on each thread |

No rule sees a nightly job's token in the hour of an upgrade. The guide says so.

A process of 0.7.0 reports nothing. The trial already began again whenever one was heard, and its clients show their tokens to a new process when it stops. One case slipped through: a home that was added during the upgrade counted as new, and had no trial even beside an old gateway. It now has one.

## A new cluster

A home on empty folders cannot tell a new cluster from a rebuild in an old one. If it took undated tokens until level 4 came, a rebuilt only home would revive one for that moment, and its use would then hold the level back for good. If it refused them, a region that was added to a cluster of level 3 would lock those users out. So there is a third rule, unknown, under which the token gets `not_ready`. A home leaves it on evidence: an older log, an older peer, a notice that has seen either, or level 4.

## `lantern upgrade finish`

It names the tokens that it finds in use, and goes on. Refusing would leave an operator who has mended the issuer with an hour to wait, or need a flag to force it.
