# On a full network, a deflated event was charged at its plain size

**Found by** a model testing limits.

**How it showed.** A project whose tables deflated to a twentieth needed 8% of a full network, and got 4%. Its viewers were 21 s behind after 50 s.

**Cause.** The saving went back to the window, but not to the limit or to the project's place in line.

**Fix.** The limit gets it back at once, and the project's next places in line are that much smaller. The same viewers get their 8%, and stay on time.

**Test.** `FullNetworkTest.aProjectWhoseEventsDeflateStaysOnTimeWithinItsShare`.

**Cost.** One figure for each project that has waited, while a limit lasts.
