# The first pace counted bytes that the replica does not

**Found by** a model that was testing [the pace](burst-under-a-limit-never-ends.md), which caused it.

**How it showed.** At 40% of `bytes_per_s`, after one burst, indented JSON waited 30 s, and up to 91 of 1,049 events failed.

**Cause.** Whitespace between tokens was counted. TypeScript also took a topic's length in characters from a length in bytes.

**Fix.** Each library counts the data's bytes without that whitespace.

**Test.** In `publishing.ts`: "only what a replica counts takes from a token's pace".

**Cost.** One more pass over each event, if its token has a `bytes_per_s`.
