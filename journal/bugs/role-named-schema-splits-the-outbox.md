# A schema with the name of the relay's role left pages reloading

**Found by** a model testing the outbox. After `create schema app`, no page was `live` again, while the relay was ready.

**Cause.** The relay looked for its tables by the first schema on its search path, which by default starts with `"$user"`. It made a second pair, and `lantern_generation` went on reading the first.

**Fix.** It also looks by the schema of `boards`, and does so first.

**Test.** "a new schema with the name of the relay's role" in `outbox-migrations.test.ts`.

**If that schema is there first.** The relay's functions then went into it, and a backend with another role got "function does not exist". The set-up now puts the schema of `boards` first on its path. It does not if the parts are already elsewhere, so that older relays go on finding the same ones. The next test there shows it.
