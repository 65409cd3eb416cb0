# A huge delay was quoted as another number

**Found by** a model trying the console as a new user.

**How it showed.** A delay of 10^12 was refused as "-727379968".

**Cause.** It was cut to 32 bits before it was checked.

**Fix.** It is checked first.

**Cost.** None.

**Test.** In `console-slips.test.ts`.
