# Python's `Publisher` stored nothing once the main thread had returned

**Found by** a model that was testing the libraries. With `atexit.register(publisher.close)`, none of 10 events was stored, and the process exited with 0. A thread that outlived the main one fared the same.

**Cause.** The sending loop called the token function, and looked up hosts, on asyncio's default executor. Python shuts every such executor down as soon as the main thread returns.

**Fix.** The loop has daemon threads of its own for blocking calls (`_loop.py`). Two start with it, since Python 3.12 starts no thread during `atexit`. A publisher whose start fails is left unstarted, so its `close` does not wait for a loop that never ran.

**Not chosen.** `set_default_executor` takes only a `ThreadPoolExecutor`, whose module cannot even be imported after the main thread has returned.

**Test.** `clients/python/tests/test_exiting.py`, which passes on Python 3.11 and 3.14.

**A first event at exit.** Python 3.12 starts no thread there, so a publisher that had never been used raised `RuntimeError`. Now each such call runs a loop on its caller's thread until it has its outcome (`CallersLoop`). That costs a connection and a token for each call, `submit` waits, and nothing bounds a token function that hangs. Starting the thread with the publisher was not chosen: it would run before every fork, and would not help a publisher that is made at exit. The test refuses threads by itself, and also passes on 3.12.

**What remains,** as `python-async-fails-once-main-has-returned`, with a marked test. `AsyncPublisher` and `Lantern` run on the application's own loop, whose executor calls the token function and looks up hosts. Workers of our own would mend only the first, since httpx and websockets ask the loop for the second.

**Cost.** Two idle threads for each publisher in use.
