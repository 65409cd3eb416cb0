# `usePresence` kept a state that had gone back to `undefined`

**Found by** a model trying faults that users of similar systems have reported. A deselected card stayed on the roster.

**Cause.** The hook sent nothing for `undefined`, so that one with no state could share a room with one that has a state.

**Fix.** It sends `null` once it has had a state.

**Tests.** `usePresence clears a state that goes back to undefined`, in `clients/test/presence.test.ts`.

**Cost.** None.
