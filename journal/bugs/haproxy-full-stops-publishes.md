# A full HAProxy stopped every publish

**Found by** a model attacking the fixes to the clients.

**How it showed.** Viewers took all of HAProxy's connections, and a publish on a connection that was already open got no answer.

**Cause.** The [fix for resent publishes](haproxy-refused-stream.md) gave each a second connection, which counts toward the global `maxconn`.

**Fix.** The file sets the global limit to 9,000, and the clients' to 8,000. HAProxy cannot state one as a share of the other. The local connection also times out after 8 s, and not 60.

**Test.** "haproxy passes a publish on while other clients take all the room that it gives" in `proxy-faults.test.ts`.

**Cost.** The limit used to follow the number of open files. An operator with over 8,000 clients must now raise both lines, and HAProxy needs about 18,100 open files to start.
