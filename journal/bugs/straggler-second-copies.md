# A puller gave up a source sooner than its last datagram had taken

**Found by** the simulator, in `faults` seed 458. The judge was then changed to take no pace from an overtaken datagram, which widened its excuse. That change is reverted.

**How it showed.** A no-op entry entered a region twice. No subscriber got an event twice.

**Cause.** The path took 104 ms, but the last datagrams to arrive were stragglers that had taken 1,048 ms. Nothing came for the next 718 ms. The puller counted that silence as if the stragglers had been fresh, and asked another replica after 341 ms, while its parent sent on.

**Fix.** A source is due later by as long as its last datagram was sent before its newest. The next datagram in order ends that allowance.

**Cost.** A cut that directly follows a straggler is found later by as much as that one was late, and after 4 s at most.

**Test.** `StragglerTest`.
