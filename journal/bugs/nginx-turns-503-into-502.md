# Through our nginx file, a 503 became a 502

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** Two replicas of three were dead. The third refused each publish with 503, and callers got nginx's 502, which means "perhaps stored".

**Cause.** nginx has one rule for passing a POST on after a 503, and another for passing over dead servers. Joined, they would resend what a server may have stored. The second try had only the first, and so ended at a dead server.

**Fix.** If that try ends in 502 and `$upstream_bytes_sent` shows that its last server got nothing, a third passes over dead servers. Repeating the first try instead could pick the same draining server each time.

**What is left.** HAProxy gives such a 502 too, until its health checks have found the dead servers, in about a second.

**Tests.** "nginx keeps a 503 when the other servers are dead" and "stops at a server that dies with a publish which another refused", in `proxy-faults.test.ts`.

**Cost.** One more try for a publish that is refused.
