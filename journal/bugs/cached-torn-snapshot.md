# A page believed a cached snapshot that failed its checksum

**Found by** a model that [tested the checksum from outside](../testing-the-mended-answers.md). No release had it.

**How it showed.** A backend read a snapshot in two statements, and cached it. The page refused the first load, believed the second, and was `live` and wrong until the next edit.

**Cause.** The checksum was `md5(cards::text)`. That text keeps what `JSON.parse` drops: the zero of `1.50`, digits beyond a double's, and the database's encoding. So some right boards failed, and the page excused any checksum that failed twice. The wrong guess was that a torn snapshot does not repeat.

**Fix.** Both sides hash one canonical form, which holds only what a page can see. Each value is a line with its depth, its key and itself. Keys are in the order of their UTF-8, and a number is the 64 bits of the nearest double. The excuse is deleted.

| Option | Verdict |
|---|---|
| Strip trailing zeros from the text | Leaves large integers, long fractions and `LATIN1` |
| Print each number as a `float8` | The text depends on `extra_float_digits`, and its exponents are not JavaScript's. Bits have one spelling |
| The page keeps each number's source text | The application parses the snapshot, so the client never sees that text |
| The relay creates the function | An edit would fail until a relay had run, in each new or restored database. So the function is part of the application's schema |

**Cost.** A board of 1,000 cards takes the database 5.6 to 6.1 ms, where the text took 0.9. With 10 cards, both take under 0.6 ms. Each is the best of 30 queries on a busy machine.

**Tests.** "a torn snapshot that a cache serves twice" in `checksum.test.ts`. In `outbox-recipe.test.ts`, the same on a real database, a board with `1.50`, and both sides' checksums in `UTF8` and `LATIN1`.
