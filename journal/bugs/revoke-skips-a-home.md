# A revocation gave 200, and skipped a new home

**Found by** a model that was looking for more of other finds' mistakes. It added a `write_only` home, and revoked a user through a gateway that had the former file. The call gave 200, and the user kept the new home's topics.

**Cause.** "Every home" meant those in one process's file.

**Fix.** The call sends its list of homes to every lane's leader, as a `HomesQuestion`. A replica that lists another objects, and the answer is 424.

The libraries had the same mistake. They judged by the homes of the last answer alone, so a retry through a process with an older file ended in success. They now remember every home that has not stored it. For those of 0.6.0, the answer names the unlisted homes `*`.

**Options.** The list could have gone in the notice, but 0.6.0 would read such a notice as a gap. A publish with a wrong number needs no new format, and an older leader refuses it harmlessly. One question for each home was too few: the replica with the late file may lead that very lane.

**Tests.** The first two of `NewerHomesTest`, and in the conformance suite "a home that lacks a revocation counts though later answers omit it".

**Cost.** Each call sends one more request to each home, with a draft for each lane. That was not timed. `stored` now needs a leader in every lane. While files differ in their homes, calls through the shorter file get 424.

**What is left.** A home that no replica on any question's way lists is still skipped. Only a new home's copying from the others can end that.
