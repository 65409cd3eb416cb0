# Reloading HAProxy closed connections on stored publishes

**Found by** a model attacking the fixes to the clients.

**How it showed.** Five reloads with `-sf`, under sixteen publishers, reset the connections of about twenty publishes that were stored.

**Cause.** The [local connection for publishes](haproxy-refused-stream.md) listened on an abstract socket, which two processes cannot share. Merely having that listener made HAProxy 2.6.12 drop its requests at such a reload, even with no publish routed through it. Why it does so was not traced.

**Fix.** It listens on a loopback port. A Unix path also held, but needs a writable folder. `option idle-close-on-response` changed nothing.

**Test.** "haproxy answers a publish that is in flight while it is reloaded" in `proxy-faults.test.ts`.

**Cost.** Port 8444.
