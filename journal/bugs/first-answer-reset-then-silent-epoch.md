# A subscription could enter a new epoch with no reset

No release had this bug. It lived on the main branch for 20 minutes.

A subscription from cursor `0`, or with `last`, has no epoch until it is answered, so it may take whichever the log has. When watches were added, that freedom came to end at `subscribed`, but not at a `reset` that is sent in its place. If the home later began a new epoch, such a subscription started again in it without a word, and its client got numbers that it already had.

A random simulator seed found it within minutes, as a reset with a false reason. Any answer now ends that freedom. `DeliveryTest.butNotOneThatBeginsAfterAResetHasAnsweredIt` covers it.

The earlier code asked "is it unanswered?" at the point of use, which could not go wrong this way. Replacing that question with a field that each answer must clear was the mistake.
