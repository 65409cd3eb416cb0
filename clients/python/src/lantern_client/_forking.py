"""Holds a fork back until every sending thread is between two turns of its loop.

httpx imports modules as it first needs them. A child that was forked in the midst of that would
keep half a module for good, without the thread that was running it.
"""

import encodings.idna  # noqa: F401  A worker would import it at the first lookup of a host.
import os
import selectors
import threading
from collections.abc import Mapping
from contextlib import ExitStack
from typing import Any
from weakref import WeakSet

from . import _greenlets

_LONGEST_WAIT_S = 5
"""Only a callback that blocks takes so long, and it may be waiting for the thread that forks."""


class RestingSelector(selectors.BaseSelector):
    """Its loop's thread holds `working`, except while it waits here."""

    def __init__(self) -> None:
        self._inner = selectors.DefaultSelector()  # gevent may have replaced it since the import.
        # asyncio allows a real thread one task at a time, so greenlets' loops take whole turns.
        other = next(iter(_selectors), None) if _greenlets.are_threads() else None
        self.working: threading.RLock = other.working if other else threading.RLock()
        _selectors.add(self)

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        self.working.release()
        try:
            return self._inner.select(timeout)
        finally:
            self.working.acquire()

    def register(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        return self._inner.register(fileobj, events, data)

    def unregister(self, fileobj: Any) -> selectors.SelectorKey:
        return self._inner.unregister(fileobj)

    def get_map(self) -> Mapping[Any, selectors.SelectorKey]:
        return self._inner.get_map()

    def close(self) -> None:
        self._inner.close()


_selectors: WeakSet[RestingSelector] = WeakSet()
_forking = threading.local()


def _hold_loops() -> None:
    _forking.held = ExitStack()
    for selector in list(_selectors):
        if selector.working.acquire(timeout=_LONGEST_WAIT_S):
            _forking.held.callback(selector.working.release)


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(
        before=_hold_loops,
        after_in_parent=lambda: _forking.held.close(),
        after_in_child=_selectors.clear,
    )
