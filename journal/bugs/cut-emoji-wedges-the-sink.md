# One event with half an emoji stops the guide's sink

**Found by** a model trying to break the sink's other fixes, one of which caused it. An event with a lone surrogate or `\u0000` in any field crashed the sink at every restart.

**Cause.** To keep large numbers exact, the sink had moved its reading of events into SQL. PostgreSQL stores such escapes in `json`, but reads no field of a value that has one.

**Fix.** The sink reads fields from a copy in which they are replaced. `edits` keeps the event as it was sent.

**Test.** `change-log.test.ts`, "text that PostgreSQL cannot unescape stops no sink". It failed before.
