# In React 18, a hook that was removed while suspended locked the next user out

**Found by** a model testing the clients. Ann navigated while her page was suspended. Later Bob's token came half a second before his id, and he was refused until a reload.

**Cause.** Since [an earlier fix](react-second-sub-passes-guard.md), a user's time on the page lasts while any hook is hers. React 18 runs no clean-up of an insertion effect for a component that is removed inside a hidden `Suspense`. So hers never ended, and the `sub` that came early stayed hers.

**Fix.** An ordinary effect's clean-up reports the unmount too. The first is kept, since only it runs before the next component's insertion effect. It costs nothing.

**Test.** The last in `react-orders.test.ts`. The tests have React 19, so it drops those clean-ups itself.
