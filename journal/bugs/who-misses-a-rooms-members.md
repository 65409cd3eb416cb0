# `lantern who` missed a room's members

**Found by** a model trying the operator's tools.

**How it showed.** `--topic` left out users who had only joined the roster, and `--sub` showed a hidden topic's name.

**Cause.** A member watches a hidden topic that is named by the room's digest, and the records knew only that name.

**Fix.** The watch keeps the room's name, and is reported under it with `roster: true`. The Support page does not count it as a subscription to the events.

**Cost.** One reference in each watch. A search by topic looks at each of a connection's subscriptions.

**Test.** `support-doubts.test.ts`.
