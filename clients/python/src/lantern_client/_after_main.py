"""Keeps the application's own event loop usable once the main thread has returned.

Python then shuts every `ThreadPoolExecutor` down, though other threads and `atexit` go on. asyncio
needs one to make a blocking call, and to look up a host.
"""

import asyncio
import socket
import threading
from collections.abc import Callable
from contextvars import copy_context
from functools import partial
from typing import Any, TypeVar

from ._loop import CallersLoop, LastingLoop, Workers

_T = TypeVar("_T")


async def to_thread(call: Callable[[], _T]) -> _T:
    """As `asyncio.to_thread`."""
    loop = asyncio.get_running_loop()
    if not _has_lost_its_executor(loop):
        return await asyncio.to_thread(call)
    worker = Workers(1)
    try:
        worker.add()
    except RuntimeError:  # Python 3.12 starts no thread during `atexit`.
        return call()
    try:
        return await loop.run_in_executor(worker, copy_context().run, call)
    finally:
        worker.dismiss()


def mend_lookups() -> None:
    """Replaces the loop's resolver once that can only fail. httpx and websockets take no other.

    uvloop's needs no executor.
    """
    loop = asyncio.get_running_loop()
    if isinstance(loop, asyncio.BaseEventLoop) and _has_lost_its_executor(loop):
        vars(loop).setdefault("getaddrinfo", _getaddrinfo)


async def _getaddrinfo(*address: Any, **options: Any) -> object:
    return await to_thread(partial(socket.getaddrinfo, *address, **options))


def _has_lost_its_executor(loop: asyncio.AbstractEventLoop) -> bool:
    # The main thread still counts as alive while it waits for the executors' last calls.
    has_returned = getattr(threading, "_SHUTTING_DOWN", not threading.main_thread().is_alive())
    return has_returned and not isinstance(loop, LastingLoop | CallersLoop)
