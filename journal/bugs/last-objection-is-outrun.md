# A list widened while one replica still stood by the narrower one

**Found by** a model that was testing residency and changes of the config, on real processes.

**How it showed.** A file with no list reached every replica but one. Within 36 s, a barred region served the home's events.

**Cause.** A list widened once no replica objected in one round of questions. A round asked five of a region and stopped at three answers, so it soon missed the objector.

**Fix.** A list widens only on an order. No poll can show that nobody objects, so there is none. [What is in force](../../design/settings.md) has the rules.

**Test.** `OrderedListsTest.aWiderFileLeaksNothingThoughNoObjectionIsHeard`. Every simulated run that changes a file also requires that no list widens before an order.

**Cost.** Widening a list, removing one, or putting a new region on one now needs `lantern config apply`.
