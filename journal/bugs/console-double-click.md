# A double click moved two cards

**Found by** a model trying the console as a new user.

**How it showed.** The card that slid under the pointer moved too.

**Cause.** Second clicks were let through on any card, so that one could be hurried.

**Fix.** A second click counts only on the card that got the first.

**Cost.** None.

**Test.** In `console-slips.test.ts`.
