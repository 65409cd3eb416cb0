# A history read with an expired cursor could loop for ever

**Found by** a model testing kept values and history. On a topic with 20 events a second, 6 of 3,000 reads were never answered, and 104 through a gateway. Each kept its room, so in the end the process refused all history.

**Cause.** The search for `oldest` ended by reading again a cursor that it had found good. If that had expired meanwhile, the range was empty, and its middle was the same cursor for ever.

**Fix.** The search reads no cursor twice, so each read halves the range. Starting over, as a subscription with `last` does, could have chased a busy topic's expiry without end.

Nearby, a request whose client left while its head was being fetched took room that nothing gave back. It now ends there.

**Test.** `MovingHistoryTest` expires or resets the topic before each read in turn.

**Cost.** None. A search takes up to one read fewer.
