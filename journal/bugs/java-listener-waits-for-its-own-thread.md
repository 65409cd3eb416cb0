# A Java listener that waited for `started()` hung its socket

**Found by** a model that was testing the libraries on real processes.

**How it showed.** A listener called `subscribe(…).started().join()`, and nothing more was delivered.

**Cause.** Only that listener's own thread could complete the future.

**Fix.** That wait throws, and names `thenRun`. Giving the new topic another socket was rejected, since listeners that have shared a thread would then run at once.

**Test.** In `clients/conformance/particular.test.ts`: "a listener that would wait for its own thread is told so".

**Cost.** None.

**A wrong first version** also guarded every future that depends on `started()`. A second tester showed that this refused a listener that waits for its snapshot.

## A wait through `allOf`

That makes an ordinary future, so the wait cannot be seen, and it still hung.

**Fix.** If a listener asks for `started()`, and its thread has not gone on a second later, a scout asks for the topic on a socket that has no listeners. The subscription takes the scout's place as its cursor, and has then started. Its own socket reads on from there once the listener returns, so listeners still share their thread.

**A fault of that fix,** found by a second tester. If the listener returned while the scout was on its way, the two sockets got different places. That cost a reconnect and a false `protocol` warning, in at least 7 runs of 30. A scout's place now counts only while the thread is still held.

**Not chosen.** Failing the future after a while would also fail the `thenRun` of a listener that is only slow.

**Test.** "a listener may wait for all of its new subscriptions". On a real replica, a listener waited for 200, and each then got its event.

**Cost.** Such a wait takes a second, and one more socket for a moment. A `thenRun` that a slow listener has added may now run on the scout's thread, before that listener returns.
