# `/v1/value` hid that its region was behind

**Found by** a model testing residency on real processes.

**How it showed.** A region that was cut off gave an old value, or `unused`, with nothing to show that the home had a newer one.

**Cause.** The reply was a watch's frame. A watcher also gets `status` frames, and a single read got no counterpart.

**Fix.** The reply gains the `state` and `lag_ms` of a `status` frame. Both are read before the head, so they are true of the value. Frames on sockets are unchanged. A 503 was the other option, but promise 5 says that a cut-off region keeps serving what it has.

**Test.** "a region that is cut off says so" in `watching.test.ts`, on a replica and a gateway. 0.5.0 has no such endpoint.
