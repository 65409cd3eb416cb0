# The guide's change of authority shuts backends out

**Found by** a model following the manual. The three steps seemed to work, and a Node backend then failed every publish at the next restart of a replica.

**Cause.** Runtimes read a trusted authority once, and the guide did not ask for a restart of backends.

**Fix.** The guide asks for one after each step.

**What is left.** `guides.test.ts` plays these steps with proxies and a relay, but with no running backend.
