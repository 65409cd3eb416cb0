"""The event loop of a blocking publisher, which must work until its process ends."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import Any, ParamSpec, TypeVar, TypeVarTuple

from ._forking import RestingSelector

_P = ParamSpec("_P")
_T = TypeVar("_T")
_Ts = TypeVarTuple("_Ts")

_FIRST_WORKERS = 2
"""One for the token function, and one for looking up hosts."""
_MOST_WORKERS = 32


class LastingLoop(asyncio.SelectorEventLoop):
    """Makes its blocking calls on threads of its own.

    Python shuts every `ThreadPoolExecutor` down as soon as the main thread returns, which is before
    it waits for other threads, and before it runs `atexit`.
    """

    def __init__(self) -> None:
        self._between_turns = RestingSelector()
        super().__init__(self._between_turns)
        self._workers = _Workers()

    def start_workers(self) -> None:
        """Call it ahead of need, since Python 3.12 starts no thread during `atexit`."""
        for _ in range(_FIRST_WORKERS):
            self._workers.add()

    def run_forever(self) -> None:
        with self._between_turns.working:
            super().run_forever()

    def run_in_executor(
        self, executor: Executor | None, func: Callable[[*_Ts], _T], *args: *_Ts
    ) -> asyncio.Future[_T]:
        return super().run_in_executor(executor or self._workers, func, *args)

    def close(self) -> None:
        super().close()
        self._workers.dismiss()


class _Workers(Executor):
    """Daemon threads, so a call that hangs does not keep the process alive."""

    def __init__(self) -> None:
        self._calls: SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None] = SimpleQueue()
        self._unfinished: set[Future[Any]] = set()
        self._count = 0

    def add(self) -> None:
        threading.Thread(target=self._work, name="lantern-worker", daemon=True).start()
        self._count += 1

    def submit(self, fn: Callable[_P, _T], /, *args: _P.args, **kwargs: _P.kwargs) -> Future[_T]:
        future: Future[_T] = Future()
        self._unfinished.add(future)
        if self._count < min(len(self._unfinished), _MOST_WORKERS):
            with suppress(RuntimeError):  # No thread can be started, so the call waits its turn.
                self.add()
        self._calls.put((future, partial(fn, *args, **kwargs)))
        return future

    def dismiss(self) -> None:
        for _ in range(self._count):
            self._calls.put(None)

    def _work(self) -> None:
        while job := self._calls.get():
            future, call = job
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(call())
                except BaseException as error:
                    future.set_exception(error)
            self._unfinished.discard(future)
