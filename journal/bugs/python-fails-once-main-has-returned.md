# Python's `Publisher` stored nothing once the main thread had returned

**Found by** a model that was testing the libraries. With `atexit.register(publisher.close)`, none of 10 events was stored, and the process exited with 0. A thread that outlived the main one fared the same.

**Cause.** The sending loop called the token function, and looked up hosts, on asyncio's default executor. Python shuts every such executor down as soon as the main thread returns.

**Fix.** The loop has daemon threads of its own for blocking calls (`_loop.py`). Two start with it, since Python 3.12 starts no thread during `atexit`. A publisher whose start fails is left unstarted, so its `close` does not wait for a loop that never ran.

**Not chosen.** `set_default_executor` takes only a `ThreadPoolExecutor`, whose module cannot even be imported after the main thread has returned.

**Test.** `clients/python/tests/test_exiting.py`, which passes on Python 3.11 and 3.14.

**What remains.** Where Python refuses to start a thread, a publisher that has never been used cannot begin, and its first event raises `RuntimeError` at once. On 3.12.1 that is any time after the main thread has returned. `AsyncPublisher` and `Lantern` run on the application's own loop, and still use that loop's executor.

**Cost.** Two idle threads for each publisher in use.
