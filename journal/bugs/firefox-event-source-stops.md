# The manual said that an `EventSource` resumes by itself

**How it showed.** A replica was killed, and started again after 8 s. Chromium's stream resumed. Firefox's was `closed`, and 40 s later still lacked the next event: Firefox gives up when a connection is refused.

**Wrong guess.** The manual's recipe seemed to be at fault too. It already reopened a closed stream, and resumed in Firefox. The false sentence stood above it and in the API's page, and no test ran in Firefox.

**The whole kind.** The recipe did trust the browser in one more way: it waited for ever on a connection that had gone silent.

**Fix.** The recipe never lets the browser reconnect. After any error, or 35 s with no frame, it closes the stream and opens another from the last event that it delivered, with a fresh token. It backs off by itself, from 0.5 to 8.5 s.

**Cost.** It ignores the server's `retry:`. An event that takes over 35 s to arrive is asked for again.

**Tests.** `event-source.test.ts` runs the manual's text: in Firefox and Chromium through a refused connection, and in Chromium through a silent one. The old recipe fails the second.
