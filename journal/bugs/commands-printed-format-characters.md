# Commands printed users' format characters

**How it showed.** A topic, a user's name or an event with U+202E reversed the rest of its line in `lantern who`, `tail`, `history` and the logs. Zero-width characters made two names look the same.

**Cause.** Only control characters and line separators were escaped.

**Fix.** Unicode's whole format category is escaped too, in JSON's way, and so are lone surrogates. Some format characters lie past U+FFFF, and take two escapes. Tables measure their columns after escaping. The cost is that an emoji made with U+200D prints as its parts.

**Test.** `TerminalTest`.
