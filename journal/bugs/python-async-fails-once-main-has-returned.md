# Python's `asyncio` classes fail once the main thread has returned (open)

**Found by** the model that fixed [the same bug in `Publisher`](python-fails-once-main-has-returned.md), whose file has the cause and what was considered.

**How it showed.** `AsyncPublisher` and `Lantern` cannot call a token function, or look up a host.

**Test.** In `test_exiting.py`, marked.

**A fix that was built, and taken out.** [The patch](python-async-fails-once-main-has-returned.patch) passes six new cases on Python 3.11, 3.12 and 3.14. But it replaces `getaddrinfo` on the application's own loop, and reads the private `threading._SHUTTING_DOWN`, with a fallback. That is too much for a library to do to its host program, when `Publisher` already works there.
