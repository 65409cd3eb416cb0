# Arrays for two homes escaped `publish_bytes`

**Found by** a model testing the client port. Arrays of 1 MB for the near home, each with one small event for a home behind a slow link, ran a replica out of heap while `publish_bytes` had room.

**Cause.** The door gives a part's bytes back when that part is answered, but the request kept every draft until its last part was.

**Fix.** The request keeps only its topics. Those can still be 400 kB, so `Remains` counts the answered parts' topics against a part that is still waiting.

**Test.** `KeptBytesTest.anArraysAnsweredDataIsLetGoWhileAnotherPartWaits` and `theTopicsOfAnArraysAnsweredPartsCountUntilItsLastIsAnswered`.

**Wrong guesses.** Holding each part's bytes until the whole is answered looks simpler, but a part that is refused takes none and is kept all the same. Charging the topics to the part that was answered has no bound either: refusing that project again does not stop the next request from waiting.

**Cost.** A few small objects for each request, and a slow home's share is reached sooner by arrays that mix homes.
