# The console blamed the cluster while it waited for a token

**Found by** a model trying the console as a new user.

**How it showed.** It said "no answer yet" behind its own dialog.

**Cause.** The timer for a late answer also ran while the dialog was open.

**Fix.** It then says that it needs a token.

**Cost.** None.

**Test.** In `console-slips.test.ts`.
