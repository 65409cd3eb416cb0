# Under gevent, one publish breaks Django's queries, and a second `Publisher` hangs

This is open.

**Found by** a model that was testing the clients, in 2 runs of 2, with Python 3.14, gevent 25.9 and Django 6.0.

1. Run a Django application with `gunicorn -k gevent`.
2. Publish once through a `Publisher`. That works.
3. Query the database in the next request. It raises `SynchronousOnlyOperation`.
4. Publish through a second `Publisher`, with `timeout=3`. It had not returned after 25 s.

**Cause.** `Publisher._start` runs an asyncio loop in a thread, which gevent makes a greenlet of the worker's one real thread. asyncio notes the running loop for each real thread. So every request seems to be inside that loop, and a second loop refuses to run. Nothing fails the pending events when the sending thread dies.

**Control.** With Gunicorn's sync worker, all three calls worked.

**Test,** marked: `test_two_publishers_work_under_gevent` in `clients/python/tests/test_known_bugs.py`. It is skipped unless gevent is installed.
