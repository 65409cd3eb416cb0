# A Java watch gave a slow listener every outdated value

**Found by** a model that was testing the libraries on real processes.

**How it showed.** The listener fell ever further behind, while the status was `live`.

**Cause.** Each frame went straight to the listener.

**Fix.** A watch holds its newest value, and the socket's thread hands it over once no more frames are waiting, or after 100 ms.

**Test.** In `clients/conformance/particular.test.ts`: "a watch skips the values that a slow listener has missed".

**Cost.** A value waits 2 ms for a newer one, and up to 100 ms on a socket that is never idle.
