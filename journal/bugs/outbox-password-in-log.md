# A password with a `/` reached the log

**Found by** a model that read the code against the documents of what it depends on. The driver logged the whole URL before the relay gave its own careful message.

**Cause.** With a `/` in it, the password was not recognised as one, and stayed in the part of the URL that the driver is given.

**Fix.** That part must now be hosts, ports and a database's name, or the address is refused before the driver sees it.

**Test.** `DatabaseUrlTest.aPasswordThatIsNotEncodedIsRefusedAndShownNowhere`.

**Wrong guesses.** Refusing only an `@` there misses a password with both `/` and `?`, whose start the driver logs as a bad port.

**Cost.** An `@` in a database's name must be written `%40`.
