# `onStatus` stayed `live` for a home whose only topic had moved to the second socket

**Found by** a model that was testing the clients on real processes. 0.6.0 has it too.

**How it showed.** A page watched a topic, and subscribed to it for a second. The home then stopped. The watch said `cut_off`, but `onStatus` had last said `live`.

**Cause.** A watch moves to a second socket for good, whose statuses were dropped. A replica tells a socket only of the homes in which it has a topic.

**Fix.** The second socket speaks for a home while it has a topic there and the first has none.

**Test.** In `watch.test.ts`: "the second socket tells of a home once the first has none of its topics".

**Cost.** None.

**The first fix was incomplete,** as another model showed. A subscription that closed while the first socket was away left the status at `cut_off`, since no replica confirmed its end. The test after that one covers it.
