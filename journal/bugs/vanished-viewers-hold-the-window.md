# Viewers who had vanished kept large events from those who stayed

**Found by** two models, one testing limits and one the wire.

**How it showed.** 6,000 viewers lost their network with no goodbye. Ten who stayed got events of 250 kB 19 to 67 s late. On a busy host, 2,000 delayed one event by 17 to 23 s.

**Cause.** Each dead socket's copy took its full size from the window, which emptied only as the host sent bytes, or by halves while it idled.

**Fix.** The window empties at once unless more of viewers' sockets are late than prompt. A silent socket is neither. The two waits are now about 1.4 and 0.6 s.

**Test.** `FullNetworkTest.norDoThoseWhoVanishOnABusyHost`.

**Cost.** See [the design](../holding-viewers-back.md). Behind a proxy on a host with no peer, such copies are still written off only by halves.
