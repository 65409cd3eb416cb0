# Revoking

## The problem

A dismissed user's tab stayed `live` until its token expired. Revoking had to work on ordinary tokens, last for ever, and cost a storm at most 5%.

## Options

| | How | Fate |
|---|---|---|
| A head for each user | The revocation is a hidden topic's head. Each connection watches it in every home | Built in 69cbcce8, and removed in the next commit |
| A whole table in every process | Each process holds every revocation | Not built. It needs a cap, a new disk format, and a copy of a million rows to each gateway that starts |
| Recent notices, with heads behind them | Heads are the store. Each thread keeps the notices that it has seen, and reads heads only for a token older than one that it missed | Chosen. Its usual path is the whole table's: one lookup in memory |

Two ideas failed on paper. One head for each home, holding the time of its latest revocation, would spare newer tokens a lookup. But a large service revokes all the time, so no token is newer. A Bloom filter stored in heads needs 200,000 of them for a million users.

## A storm with each

`bench/viewers/people replica` and `gateway`: five homes, 10,000 viewers with TLS on two cores, and 8,000 of them return three times. Four variants ran side by side on an idle 32-core machine, three times each. A switch in 69cbcce8 chose the variant.

| | Replica: CPU seconds of three storms | Its MiB | Gateway: CPU seconds | Its MiB |
|---|---|---|---|---|
| No revoking | 42.2, 41.3, 37.4 | 932, 882, 951 | 29.6, 27.2, 28.5 | 738, 652, 622 |
| Recent notices | 42.3, 41.3, 38.9 | 987, 980, 998 | 30.9, 24.9, 27.9 | 713, 633, 615 |
| The same after 30,000 revocations, to overflow the table | 42.3, 41.1, 40.3 | 872, 1,015, 953 | 31.5, 28.7, 27.1 | 723, 718, 672 |
| A head for each user | 43.2, 42.0, 39.7 | 1,112, 1,141, 1,015 | 32.0, 26.4, 27.5 | 933, 784, 952 |

By the means, the chosen design costs 1% more CPU on the replica and 2% less on the gateway. When calm, the replica took 0.84 to 0.95 cores with no revoking, and 0.82 to 0.97 with it.

These runs are coarse. One variant's runs differ by up to a fifth. The generator was a bottleneck in most of the gateway's storms and the replica's first. The replica was saturated, so its CPU could hardly rise; its warm storms ended in 3.8 to 6.2 s with no revoking, and 4.6 to 6.0 s with it. The count of lookups was not read.

We guessed that a head for each user would cost a storm much CPU. It did not, since TLS outweighs five watches. It lost on memory: about 200 MiB more for 10,000 viewers.

## A million

`bench/viewers/people million`, once: two homes of one replica, each on two cores, with 512 calls under way.

| | Time | An answer: p50; p99 | Resident | Folder, with the unexpired log |
|---|---|---|---|---|
| 100,000, from cold | 14 s | 57; 324 ms | 539 MiB | 36 MB |
| 1,000,000 | 60 s | 29; 60 ms | 766 MiB | 357 MB |

After both replicas were killed and started, 4,000 reads that each needed a lookup were all judged rightly, in 0.5 ms at p50 and 4.3 ms at p99.

## A rebuilt home

Voiding every token older than the epoch would also void a new cluster's first tokens, and every backend's after a restore. So a revocation in any home counts in all, and a new region waits to hear a second home. A cluster of one region has no such help, and the guide says so. [Two bugs](bugs/revoked-token-after-a-start.md) came from that wait.

### A token with no `iat`

Such a token works again once every home that stored its revocation has lost its disks. We looked for a rule that ends this, and keeps the token that 0.5.0's manual shows: a `sub`, an `exp` and no `iat`.

There is none. A cluster that is formed again on empty disks has the same config, key, order and empty folders as a new one. The token has the same bytes in both. The new cluster must take it, so the rebuilt one does.

| Rule | Fate |
|---|---|
| A token with no `iat` is older than every marked epoch | Built, by deleting two conditions in `Revocations`. It keeps the revoked token out. But a new cluster then refuses every such token for ever, fresh ones too |
| The same, only after `--accept-loss` or a restore | Not built. An only home is rebuilt with plain `lantern form`, since nothing can show the loss. It would also lock every such user out at the end of a disaster, until their issuer's code had changed |
| Date the token by its `exp` | Not built. Lantern does not limit a token's life, so `exp` gives no earliest time of issue. A limit would refuse the long-lived tokens of backends |
| Date it by its `nbf` | Not built. An `nbf` can be later than the issue, and 0.5.0's token has none |
| Refuse such tokens once anything has been revoked | Not built. The rebuilt cluster has forgotten that too |
| A setting that requires `iat` | Not built. Whoever would turn it on already issues an `iat`, and gains nothing |

So it was left to the operator, [until level 4](undated-tokens.md), and `lantern form` says so. `RevokingTest` plays both formations.
