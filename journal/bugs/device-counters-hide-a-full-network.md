# A stacked device, or a card's slow counters, hid a full network

**Found by** a model testing against standards and common hardware.

**How it showed.** A hot topic caused 19 to 27 elections where the host's address was on a stacked device, and 94 to 111 where its card counted once a second.

**Cause.** The limit went by devices' counters. A stacked device counts each packet twice, so nothing seemed refused. A slow card made four looks in five seem idle.

**Fix.** The limit goes by the process's own connections, and reads no device. Both scenes now have no election, and fail no publish.

**Tests.** `TcpInfoTest.aPacketThatTheHostsOwnQueueRefusedIsOne`, `HostBytesTest.aStackedDeviceAndAProxyCountNoByteTwice`, and `FullNetworkTest`, whose hot topics give the limit no counter.

**Cost and wrong guesses.** See [the design](../holding-viewers-back.md). The window for large events still reads a device while viewers' sockets show a queue, and was not tried with a slow card.
