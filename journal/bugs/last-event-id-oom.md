# A refused stream's id ended a replica

**Found by** a model testing the client port. Event streams with no token and a `Last-Event-ID` of 32 kB, opened together, ran a small heap out.

**Cause.** A refusal repeats the client's id, so that a browser does not forget its place. The stream kept that text until its socket closed, and nothing counted it. A stream with a good token could do the same with a cursor whose epoch was 32 kB of letters.

**Fix.** No id that Lantern gives is over 1,088 bytes. One over 2 KiB is not kept, and gets `bad_cursor`.

**Test.** `KeptBytesTest.anIdLongerThanAnyThatIsGivenIsNotKept`.

**Wrong guesses.** The first plan was to count the id as held input. That would have left its copy in the unsent refusal. The scene in `held-bytes.test.ts` was meant to be the test, but 343fa51 survives it on a busy machine: each id is kept for only 2 s.

**Cost.** A made-up cursor of over 2 KiB gets `bad_cursor`, where it got a reset.
