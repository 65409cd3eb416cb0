# A schema with the name of the relay's role left pages reloading (in part)

**Found by** a model testing the outbox. After `create schema app`, no page was `live` again, while the relay was ready.

**Cause.** The relay looked for its tables by the first schema on its search path, which by default starts with `"$user"`. It made a second pair, and `lantern_generation` went on reading the first.

**Fix.** It also looks by the schema of `boards`, and does so first.

**Test.** "a new schema with the name of the relay's role" in `outbox-migrations.test.ts`.

**What is left.** If that schema is there before the first relay, its functions go into it, and a backend with another role gets "function does not exist". Nothing was tried: databases that 0.4.0 set up so have their parts there. The next test is marked for that.
