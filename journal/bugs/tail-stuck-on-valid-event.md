# One valid event stopped `lantern tail`

**Found by** a model testing the clients, with half an emoji in a member's name, and as `tail-stuck-on-long-number` by a model that read the libraries' documents, with a number of 1,200 digits. The command reconnected at the same cursor for as long as the event was kept.

**Cause.** It parsed each whole frame with Jackson, which refuses those, and took the failure for a broken connection.

**Fix.** An event's frame is known by how it starts, and is printed unparsed.

**Test.** `ClientCommandsTest.tailPrintsWhateverAReplicaAccepts`.

**Wrong guesses.** Lifting Jackson's limits, as the publisher does, leaves the half emoji.

**Cost.** The command relies on `type` being a frame's first member, as it is in every release.
