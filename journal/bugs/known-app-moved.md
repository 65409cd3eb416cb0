# Open pages miss that the application has left the relays behind (open)

**Found by** a model testing pages and the outbox.

**Cause.** The old database still works, so all that reaches an open page is consistent. Nothing connects the new one to Lantern.

**What a fix needs.** Only the application's backend knows. Each page would have to ask it again now and then, which bounds the time and puts every viewer's polls on the backend. That was not built.

**Test.** `outbox-known-bugs.test.ts`, marked as expected to fail.
