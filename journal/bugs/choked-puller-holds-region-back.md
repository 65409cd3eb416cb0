# A puller with a thin network port held its whole region back

**Found by** a model testing cursors, and separately one that recorded clients' requests.

**How it showed.** With one of Sydney's three replicas capped at 4 Mbit/s of 9, the two sound ones were over 50 s behind after 60 s.

**Cause.** A puller's fitness took no account of what its flow carried. It never looked behind its neighbours either, since they copied from it.

**Fix.** The watch of [one-thin-host](one-thin-host.md) blames the receiver when the sender is not to blame. That replica then ranks as one with no source, for all lanes, while some neighbour is fit.

That can change who speaks for the region. The new speaker heard the congested replica first, and the planner took its figures for the link's. A new speaker that has heard of congestion now waits for its own figures.

**Wrong guesses.** At first every replica reported at once to a new speaker. That shifted two scenarios past their limits, and the speaker's own figures are enough.

**Cost.** The other keepers carry its duties for 10 minutes. After that it may take lanes again, and make them late once more.

**Test.** `ThinHostTest#aFeedEntersARegionThroughTheOtherReplicas`, and `SlowLinkEndsTest#oneReplicasFullNetworkCardIsNotItsRegionsLink` for the speaker.
