# Events over a token's `bytes_per_s` held up the TypeScript publisher's other topics

**Found by** a model that was testing the libraries.

**Cause.** Each 429 paused the whole home for a second, and kept one of its four requests while it waited.

**Fix.** If the event alone is over the limit, the refusal counts against its topic only.

**Test.** In `clients/conformance/particular.test.ts`: "events that never fit the token's limit hold up no other topic".

**Cost.** None.
