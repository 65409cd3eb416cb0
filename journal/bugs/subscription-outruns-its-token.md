# `useSubscription` ends as `forbidden` if its token and topic change together

**Found by** a model that was testing the clients and the outbox on real processes.

**Steps.** In one render, change the topic, and change `token` to one that covers it. Let a later effect of that render take time: 10 ms was enough.

**How it showed.** The hook gave `closed` and `forbidden`, and was still so after 20 s. That was in three runs of three, in Chromium and Firefox.

**Cause.** The hook's effect sends `subscribe` at once. `Connection.renewToken` sends `auth` in a microtask, after all the effects. So the replica judges the topic by the old token, and nothing asks again. An earlier check with no slow effect had passed, probably because both frames reached the replica together.

**Control.** If the token changes a second earlier, the hook is `live`.

**Fix.** A `forbidden` answer is not final if the application has asked for a newer token than the request had. The channel waits until that token has been sent, or has failed, and asks again. That also covers `subscribe` beside `renewToken()` with a slow token function.

**Not chosen.** Sending `auth` without the microtask. A child's effects run before its parent's, so `subscribe` could still go first.

**Test.** One in `react-changes.test.ts`.

**Cost.** A true refusal that meets a renewal comes one renewal and one round trip later.
