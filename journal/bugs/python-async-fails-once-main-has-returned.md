# Python's `asyncio` classes failed once the main thread had returned

**Found by** the model that fixed [the same bug in `Publisher`](python-fails-once-main-has-returned.md).

**How it showed.** `AsyncPublisher` and `Lantern` could not call a token function, or look up a host.

**Cause.** They run on the application's own loop, which does both on its default executor. Python shuts that down as soon as the main thread returns.

**Fix.** From then on, each such call gets a daemon thread (`_after_main.py`). If no thread can start, as in `atexit` on Python 3.12, the call runs on the loop. httpx and websockets take no resolver but the loop's, so the library replaces that loop's `getaddrinfo`. It does so only once the loop's own can no longer work.

**Not chosen.** Replacing the loop's private `_default_executor` would change the application's own `to_thread` too. And `asyncio.run` would then start a thread to shut it down, which fails in `atexit` on 3.12.

**A wrong guess.** The first version asked whether the main thread was alive. But it still is while it waits for the executors' last calls, which may themselves publish. So the library reads `threading._SHUTTING_DOWN`, and falls back to the first question if a later Python drops that.

**Tests.** The last three in `test_exiting.py`. Their six cases fail on 0.7.0, and pass on Python 3.11, 3.12 and 3.14.

**On real processes,** once. After their main threads had returned, two programs each published and read back 16,000 events through `localhost`, while a region's three replicas were killed in turn. The first two kills fell within the run. One used Python 3.12, and the other 3.14 with uvloop. Every event was acknowledged with its own number, and read once and in order.

**Cost.** One flag is read for each request. A request whose lookup begins just as the main thread returns can still fail. A publish is then retried, but `revoke` raises.
