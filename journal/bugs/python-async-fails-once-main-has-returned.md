# Python's `asyncio` classes fail once the main thread has returned (open)

**Found by** the model that fixed [the same bug in `Publisher`](python-fails-once-main-has-returned.md), whose file has the cause and what was considered.

**How it showed.** `AsyncPublisher` and `Lantern` cannot call a token function, or look up a host.

**Test.** In `test_exiting.py`, marked.
