"""The event loop of a blocking publisher, which must work until its process ends."""

import asyncio
import logging
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from typing import Any, ParamSpec, TypeVar, TypeVarTuple

from ._forking import RestingSelector
from ._greenlets import own_running_loop

_P = ParamSpec("_P")
_T = TypeVar("_T")
_Ts = TypeVarTuple("_Ts")
_Call = tuple[Future[Any], Callable[[], Any]]

_FIRST_WORKERS = 2
"""One for the token function, and one for looking up hosts."""
_MOST_WORKERS = 32
_LOG_PATIENCE_S = 1
_MOST_WAITING_RECORDS = 1_000
_LOGGERS = (
    *("asyncio", "concurrent.futures", "httpx", "lantern_client"),
    *(f"httpcore.{part}" for part in ("connection", "http11", "proxy", "socks")),
)
"""Those that are written to from the loop. A logger's filters do not see its children's records."""


class LastingLoop(asyncio.SelectorEventLoop):
    """Makes its blocking calls on threads of its own.

    Python shuts every `ThreadPoolExecutor` down as soon as the main thread returns, which is before
    it waits for other threads, and before it runs `atexit`.
    """

    def __init__(self) -> None:
        self._between_turns = RestingSelector()
        super().__init__(self._between_turns)
        self._workers = _Workers(_MOST_WORKERS)
        self._scribe = _Workers(1)
        self.runner: int | None = None
        """Its thread. Under eventlet, all others also find this loop running."""

    def start_workers(self) -> None:
        """Call it ahead of need, since Python 3.12 starts no thread during `atexit`."""
        for _ in range(_FIRST_WORKERS):
            self._workers.add()
        self._scribe.add()
        for name in _LOGGERS:
            if _log_aside not in (filters := logging.getLogger(name).filters):
                filters.insert(0, _log_aside)

    def log(self, record: logging.LogRecord) -> None:
        """A thread that waits for this loop in a signal handler may be holding the log's locks."""
        earlier = self._scribe.unfinished
        if earlier < _MOST_WAITING_RECORDS:
            handle = logging.getLogger(record.name).handle
            written = self._scribe.submit(copy_context().run, handle, record)
            with suppress(TimeoutError):
                written.exception(0 if earlier else _LOG_PATIENCE_S)

    def run_forever(self) -> None:
        self.runner = threading.get_ident()
        with self._between_turns.working, own_running_loop():
            super().run_forever()

    def run_in_executor(
        self, executor: Executor | None, func: Callable[[*_Ts], _T], *args: *_Ts
    ) -> asyncio.Future[_T]:
        return super().run_in_executor(executor or self._workers, func, *args)

    def close(self) -> None:
        super().close()
        self._workers.dismiss()
        self._scribe.dismiss()


class CallersLoop(asyncio.SelectorEventLoop):
    """Needs no thread but the one that runs it, on which it also makes its blocking calls."""

    def run_in_executor(
        self, executor: Executor | None, func: Callable[[*_Ts], _T], *args: *_Ts
    ) -> asyncio.Future[_T]:
        future: asyncio.Future[_T] = self.create_future()
        asyncio._set_running_loop(None)  # The call may run a loop of its own, as on a worker.
        try:
            future.set_result(func(*args))
        except Exception as error:
            future.set_exception(error)
        finally:
            asyncio._set_running_loop(self)
        return future


def _log_aside(record: logging.LogRecord) -> bool:
    loop = asyncio._get_running_loop()
    if isinstance(loop, LastingLoop) and loop.runner == threading.get_ident():
        loop.log(record)
        return False
    return True


class _Workers(Executor):
    """Daemon threads, so a call that hangs does not keep the process alive."""

    def __init__(self, most: int) -> None:
        self._most = most
        self._calls: queue.SimpleQueue[_Call | None] = queue.SimpleQueue()
        self._unfinished: set[Future[Any]] = set()
        self._count = 0

    @property
    def unfinished(self) -> int:
        return sum(not future.done() for future in list(self._unfinished))

    def add(self) -> None:
        threading.Thread(target=self._work, name="lantern-worker", daemon=True).start()
        self._count += 1

    def submit(self, fn: Callable[_P, _T], /, *args: _P.args, **kwargs: _P.kwargs) -> Future[_T]:
        future: Future[_T] = Future()
        self._unfinished.add(future)
        if self._count < min(len(self._unfinished), self._most):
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
