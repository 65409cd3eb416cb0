# `useSubscription` skips or repeats events while it stays mounted

**Found by** a model that was testing the clients and the outbox on real processes.

**Steps.** In Chromium, mount `useLantern` and `useSubscription`, with `onEvent` and `onReset`. Publish an event every 5 ms. Keep the user and the topic, and make one of three changes: leave `token` undefined for a second, add a replica to `addresses`, or set `last` to 10.

**How it showed.** The first skipped 25 and 49 events, the second skipped 1, and the third repeated 9. Each failed in two runs of two. `onReset` was never called, and the status ended as `live`.

**Cause.** `Boolean(token)` and `addresses` are part of the client's identity in `react.ts`. The client and `last` are part of the subscription's in `react-values.ts`. A new subscription inherits no cursor. By the code, hiding and showing an `Activity` does the same.

**Control.** Going straight from one token to the next skips and repeats nothing.

**Fix.** The hook remembers its last subscription, and the next one goes on from that cursor if the topic and the user are the same. If the cursor has expired meanwhile, `onReset` says so. The list `events` must start `last` back wherever the callbacks go on from, so it then gets a subscription of its own, on the same stream.

**Not chosen.** Calling `onReset` at each change is honest, but reloads for nothing. Keeping the place across users would withhold the `last` events from the next user's `onEvent`.

**Test.** Two in `react-changes.test.ts`, for `token` and `last`. The tester's three cases now skip and repeat nothing.

**Cost.** A hook that was without a client for long replays all that it missed.
