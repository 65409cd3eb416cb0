# Homes that had all gone back vouched for each other

**Found by** a model that was testing [the copying of revocations](new-home-lacks-revocations.md). Every home went back to unmarked snapshots, and they got new epochs one after the other. A revoked token then worked, though 0.6.0 voids it by its date.

**Cause.** A home took over the coverage of a donor whose rollback nobody had noticed yet, and later handed it back.

**Fix.** Pages say since when their rows have come down through homes that made no recovery. Once no epoch from before an outage of every home is left, and one of them was ended by a restore or a witness, the coverage is withdrawn to that outage. A whole mark only rises, so it now has an edition. [The design](../../design/revoking.md#when-every-home-may-have-gone-back) has the rule.

**Options.**

| Rule | Fate |
|---|---|
| Take over no coverage | Brings back [a bug](good-tokens-become-void.md) that needs no fault |
| Take over none from before the donor's last recovery | One reboot of a cluster would void its tokens when it later moved to another region |
| Withdraw if every epoch is later than the last outage | A second outage, before the last home is noticed, hides the first. So each epoch keeps its earliest proof |

**Tests.** `CopiedRevocationsTest`. Some of its tests require that other outages void nothing. Those that lose a revocation everywhere set `historyIsLost`, since each home goes back within its epoch and with no witness. That turns off only the judging of events.

**Cost.** Two more words in a page, and two more heads after each recovery. And [good tokens are void](outage-and-restores-void-tokens.md) if the same steps follow a mere power cut.

**What is left.** The token works until the last home's rollback is noticed, as in 0.6.0. It also [goes on working](rebuilt-homes-inherit-a-rollback.md) if the rollback leaves no trace.
