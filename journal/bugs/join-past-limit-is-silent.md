# A join past the token's limit was never reported

**Found by** a model trying faults that users of similar systems have reported. The room said `catching_up`, and no `onError` was called.

**Cause.** Rooms retried `overloaded` without looking at its `limit`, as subscriptions and watches do.

**Fix.** A room reports it once, until it next has a roster.

**Tests.** `a join past the token's limit is reported`, in `clients/typescript/test/presence.test.ts`.

**Cost.** None.
