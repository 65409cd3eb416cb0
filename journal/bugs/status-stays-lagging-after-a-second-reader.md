# The status stayed `lagging` after a second reader had left

**Found by** a model that was testing the libraries.

**Cause.** A second reader of a topic has its own socket. That socket had the last word, and the first had no change to report.

**Fix.** When a socket is no longer needed, the status of one that is still open is reported again, if it differs.

**Test.** `test_the_status_is_live_again_once_a_replaying_reader_has_left`, and its likes in Go and Java, which had the same mistake.

**Cost.** None.
