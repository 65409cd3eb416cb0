# A Support link meant another time in another zone

**Found by** a model trying the operator's tools.

**How it showed.** A link with "Events from" showed other events, or none, to a colleague elsewhere.

**Cause.** The link held the field's text, which has no zone.

**Fix.** The link holds the time in UTC, and the field shows it in the browser's zone. An older link is still read as local time.

**Cost.** None.

**Test.** `support-doubts.test.ts`, in Chromium.
