# A Python program hung at exit with an `AsyncPublisher` open

**Found by** a model that was testing the libraries on real processes.

**How it showed.** `main` returned while a background task was publishing inside `async with`. The process never ended.

**Cause.** `asyncio.run` cancelled the library's own request task, and only that task would have settled its events. `aclose` waited for them.

**Fix.** A task now makes one attempt and nothing else. A callback settles its events however it ended, and timers carry out the waits. An attempt that was broken off leaves its events in doubt, so they are retried under their keys.

**Test.** `test_a_program_ends_though_a_background_task_is_publishing`.

**Cost.** None.
