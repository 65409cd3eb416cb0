# A replica that keeps none of a home's lanes refuses it early in a move (open)

**Found by** a model. Its test was marked in 8502a03b.

**How it shows.** Half or more of a home's listed replicas neither vote nor run, as early in a move. A replica that keeps none of that home's lanes then refuses its publishes and revocations, if it starts on an empty folder, or was away while voters were removed.

**Why it is open.** It is the cost of [distrusting a lone replica](non-keeper-believes-a-lone-replica.md), which looks the same.

**Test.** Marked, in `NonKeeperTest`.
