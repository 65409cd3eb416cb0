# A Java listener that waited for `started()` hung its socket

**Found by** a model that was testing the libraries on real processes.

**How it showed.** A listener called `subscribe(…).started().join()`, and nothing more was delivered.

**Cause.** Only that listener's own thread could complete the future.

**Fix.** That wait throws, and names `thenRun`. Giving the new topic another socket was rejected, since listeners that have shared a thread would then run at once.

**Test.** In `clients/conformance/particular.test.ts`: "a listener that would wait for its own thread is told so".

**Cost.** None.

**A wrong first version** also guarded every future that depends on `started()`. A second tester showed that this refused a listener that waits for its snapshot. So a wait through `allOf` still hangs.
