# A cancelled fetch of a token stopped Python's client for good

**Found by** a model that was testing the libraries on real processes.

**How it showed.** An application shared one fetch among its callers, and one of them gave up. The subscription then neither went on nor raised.

**Cause.** The token function's `CancelledError` passed for the cancellation of the library's own task.

**Fix.** A token is fetched in a task of its own, for which a cancellation is one more failure. While the old token is good, nobody waits for that task, so a token service that hangs holds up no publish.

**Test.** `test_a_token_fetch_that_the_application_cancels_is_made_again`.

**Cost.** None.
