# A second outbox used the first one's functions

**Found by** a model testing pages and the outbox. A tenant with its own schema, and `public` still on its path, got triggers that wrote into the outbox in `public`.

**Cause.** The relay finds its parts along the search path.

**Fix.** It refuses to run, before it changes anything, if any part that it finds lies in a schema with another `boards`. Once the path is mended it makes its own functions, and replaces the triggers that called the others.

**Test.** `outbox-migrations.test.ts`: "refuses to use another outbox's functions".

**Wrong guesses.** Looking only beside `boards` would lose the parts of a relay whose path starts elsewhere. Nor would it do: the first outbox's tables may be in `public` too, ahead of the second's on the path.

**Cost.** A second outbox needs a `search_path` of its own.
