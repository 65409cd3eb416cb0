# A worker that was forked during the first publish could never publish

**Found by** a model that was testing the libraries on real processes.

**How it showed.** Its requests failed on a partly initialised module.

**Cause.** httpx imports modules at its first request, on the sending thread. A fork copied half of one.

**Fix.** A fork waits until every sending thread is between two turns of its loop. Importing those modules ahead was rejected, since they are httpx's private affair.

**Test.** `test_a_child_that_is_forked_during_the_first_publish_can_publish`.

**Cost.** A fork waits for one turn, and at most 5 s for each publisher whose callback blocks.
