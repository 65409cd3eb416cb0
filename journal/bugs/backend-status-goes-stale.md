# A backend's status stayed `lagging` after a replaying reader had left

**Found by** a model that was testing [an earlier fix](status-stays-lagging-after-a-second-reader.md), which was incomplete.

**How it showed.** In Python, Java and Go, if the second socket stayed open for another home.

**Cause.** A socket's word of a home was withdrawn only when the socket ended.

**Fix.** It is also withdrawn when the socket leaves that home's last topic.

**Test.** `test_the_status_is_live_again_once_a_replaying_reader_has_left`, `SocketLagsTest` and `statuses_test.go`.

**Cost.** Each unsubscribe looks through its socket's topics, of which there are at most 1,000.
