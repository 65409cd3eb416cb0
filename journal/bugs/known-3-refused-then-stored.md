# A publish that was refused was served after a restore

**Found by** a model testing restores and epochs. A leader was backed up while it was cut off with a publish in its log. Another entry took that place, the publish got 503, and a restore from that backup served it.

**Cause.** When another entry committed in a batch's place, its publishes counted as certainly not stored. That is true of the running replicas, and not of their backups.

**Fix.** Such a publish gets 504.

**Test.** `OverwrittenPublishTest`.

**Wrong guesses.** It could still go to the next leader, and get 504 only in place of a refusal. But the refusal may be made by the replica that first took it, so that needs a new field in two peer messages, which the last release would ignore.

**Cost.** A publish that a deposed leader wrote, and that the next leader would have stored in time, now gets 504 and has to be retried.
