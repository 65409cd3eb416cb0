# After a one-way cut, 503s come late

**Found by** a model timing refusals through gateways. With only the way towards the home cut, publishes were refused at once from 2.6 s on, where 2 s is promised.

**Cause.** The home went on saying that it was committing for 0.9 s after it last heard the watcher. The watcher gave up 1.9 s after that.

**Fix.** An offer's time is no later than when its watcher was last heard. The messages are the same, so this holds once the home is upgraded.

**Test.** `OddPathsTest.twoSecondsAfterAOneWayCutPublishesAreRefusedAtOnce`.

**Cost.** A one-way cut of 1.9 to 2.8 s now gives 503s, where publishes might have waited it out.
