# Under gevent, one publish breaks Django's queries, and a second `Publisher` hangs

**Found by** a model that was testing the clients, in 2 runs of 2, with Python 3.14, gevent 25.9 and Django 6.0.

1. Run a Django application with `gunicorn -k gevent`.
2. Publish once through a `Publisher`. That works.
3. Query the database in the next request. It raises `SynchronousOnlyOperation`.
4. Publish through a second `Publisher`, with `timeout=3`. It had not returned after 25 s.

**Cause.** `Publisher._start` runs an asyncio loop in a thread, which gevent makes a greenlet of the worker's one real thread. asyncio notes the running loop for each real thread. So every request seems to be inside that loop, and a second loop refuses to run. Nothing fails the pending events when the sending thread dies.

**Control.** With Gunicorn's sync worker, all three calls worked.

**Fix.** Under gevent, a tracer of greenlet switches sets the running loop aside whenever a sending greenlet gives way (`_greenlets.py`). All publishers' loops then take whole turns, since Python 3.14 also notes the running task for each real thread.

**Also found.** With `--preload`, the worker hung at its first publish: the library had kept the selector, queue and lock from before gevent replaced them. It now takes each when it needs it.

**Not chosen.** A real thread would call the token function and futures' callbacks away from the hub that owns the application's sockets. Setting the loop aside only between turns misses the switches within one, as when it starts a worker.

**Tests.** `test_two_publishers_work_under_gevent` and the next, in `clients/python/tests/test_real_programs.py`. gevent is now among the development packages. Under `gunicorn -k gevent` with Django, on Python 3.12 and 3.14, 100 requests each published twice and ran a query, with no error. With `--preload` the query was left out, since Django fails there by itself.

**Cost.** Under gevent, one Python call for each switch of greenlets, once a publisher has started. It was not measured.
