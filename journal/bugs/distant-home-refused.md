# A home over 1.5 s away refuses every publish (open)

**Found by** a model that read the documents for promises with exceptions.

**How it shows.** With 1.8 s each way, feeds flow, but a publish from the far region gets 503. Nothing is stored, so the answer is true.

**Cause.** A publish is written within 3 s of its arrival or never. The publishers [rely on that](../requests-that-arrive-late.md) to keep a topic's order after they give an event up, and the simulator's judge checks it. The deadline travels on monotonic clocks, whose offset is known only to within a round trip. So the home must assume that the way there took the whole round trip.

**Why it is not fixed.** Once a round trip is over 3 s, no exchange of messages can show the home that less has passed. That leaves three ways, and none was built:

| Way | Against it |
|---|---|
| Assume that both directions take as long, or trust wall clocks | On an uneven path an event could land after the publisher has gone on, which is a wrong order in place of a true refusal |
| Allow 4.4 s for far homes | It loosens that bound for every publisher, which cannot know how far its home is, and only moves the limit to about 2.1 s. From 2.5 s no answer fits the promised 5 s at all |
| For a request with `Lantern-Window`, count the 3 s from the window's end, which is all that a publisher relies on | It helps no request without that header. It also ends the documented rule that a publish is never written over 3 s after it arrived, which programs for 0.4.0 may rely on |

**Test.** `OddPathsTest#aHomeThatIsNearlyTwoSecondsAwayTakesPublishes`, still marked.
