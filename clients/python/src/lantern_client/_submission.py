import asyncio
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from ._errors import LanternError
from ._values import Receipt

_T = TypeVar("_T")

_PATIENCE_S = 1


class Submission:
    """The outcome of `submit`, whose future the sending thread must never wait for.

    A thread that waits for the publisher in a signal handler may be holding the future's lock.
    """

    __slots__ = ("future",)

    def __init__(self) -> None:
        self.future: Future[Receipt] = Future()
        self.future.set_running_or_notify_cancel()

    def done(self) -> bool:
        return False

    def set_result(self, result: Receipt) -> None:
        self._settle(self.future.set_result, result)

    def set_exception(self, exception: LanternError) -> None:
        self._settle(self.future.set_exception, exception)

    def _settle(self, settle: Callable[[_T], None], outcome: _T) -> None:
        lock = self.future._condition
        if lock.acquire(timeout=_PATIENCE_S):
            lock.release()
            settle(outcome)
        else:
            asyncio.get_running_loop().run_in_executor(None, settle, outcome)
