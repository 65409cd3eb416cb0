"""Under gevent a thread is a greenlet, but asyncio notes its running loop for each real thread."""

import asyncio
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

_set_aside: WeakKeyDictionary[object, asyncio.AbstractEventLoop | None] = WeakKeyDictionary()
"""For each sending greenlet: its own loop while others run, and theirs while it does."""
_traced: WeakSet[object] = WeakSet()
"""The hubs, one for each real thread, whose switches are traced."""


def are_threads() -> bool:
    monkey = sys.modules.get("gevent.monkey")
    return monkey is not None and bool(monkey.is_module_patched("threading"))


def pass_to_main(ending: BaseException) -> None:
    """A signal's handler runs in whichever greenlet is running, but is meant for the main one."""
    if are_threads():
        sys.modules["gevent"].get_hub().handle_system_error(type(ending), ending)


@contextmanager
def own_running_loop() -> Iterator[None]:
    """No other greenlet sees a loop that runs in this block, nor does the block see theirs."""
    if not are_threads():
        yield
        return
    _trace_switches()
    own = sys.modules["greenlet"].getcurrent()
    _set_aside[own] = None
    _swap(own)
    try:
        yield
    finally:
        _swap(own)
        del _set_aside[own]


def _swap(greenlet: object) -> None:
    if greenlet in _set_aside:
        running = asyncio._get_running_loop()
        asyncio._set_running_loop(_set_aside[greenlet])
        _set_aside[greenlet] = running


def _trace_switches() -> None:
    """The tracer stays, since a later one may be passing switches on to it."""
    hub = sys.modules["gevent"].get_hub()
    if hub in _traced:
        return
    _traced.add(hub)

    def trace(event: str, origin_and_target: tuple[Any, Any]) -> None:
        for greenlet in origin_and_target:
            _swap(greenlet)
        if earlier:
            earlier(event, origin_and_target)

    earlier = sys.modules["greenlet"].settrace(trace)
