import asyncio
import os
import threading
from collections.abc import Callable, Coroutine, Iterable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from datetime import datetime
from typing import Self, Unpack, cast
from weakref import WeakSet

from . import _greenlets
from ._dispatcher import Dispatcher
from ._drafts import RESET, Draft, PublishOptions
from ._errors import IncompleteError, LanternError
from ._groups import Group, grouped
from ._latch import Latch
from ._loop import CallersLoop, LastingLoop
from ._orders import Order, revocation
from ._publisher_base import PublisherBase
from ._submission import Submission
from ._values import Receipt

_THREAD_NAME = "lantern-publisher"


class Publisher(PublisherBase):
    """Publishes in batches, in each topic's order, and retries without storing anything twice.

    Share one between threads. It sends from a thread of its own, and a forked child starts another.
    """

    _started: "WeakSet[Publisher]" = WeakSet()

    def publish(self, topic: str, data: object, **options: Unpack[PublishOptions]) -> Receipt:
        """Returns once the event is durable.

        After a `LanternError` the event is not stored, unless the code is `outcome_unknown`.
        """
        _require_may_block()
        group = Group(self._lock)
        group.add(topic, data, options, self._settings.timeout)
        self._add(group.drafts, group.cost)
        [result] = group.wait()
        if isinstance(result, LanternError):
            raise result
        return result

    def submit(
        self, topic: str, data: object, **options: Unpack[PublishOptions]
    ) -> Future[Receipt]:
        """As `publish`, without waiting. An event that cannot even be queued raises at once.

        The future cannot be cancelled. Its callbacks run on the sending thread, and must not block.
        """
        submission = Submission()
        draft = Draft(topic, data, options, self._settings.timeout, submission)
        self._add([draft], draft.cost)
        return submission.future

    def publish_all(self, events: Iterable[tuple[str, object]]) -> list[Receipt]:
        """Publishes any number of pairs of a topic and data, as fast as the cluster takes them.

        Whatever stops it raises `IncompleteError`, which says how far it came.
        """
        _require_may_block()
        results: list[Receipt | LanternError] = []
        groups = grouped(events, self._settings, self._lock)
        try:
            upcoming = next(groups, None)
            while group := upcoming:
                for draft in group.drafts:
                    draft.allow(self._settings.timeout)
                self._add(group.drafts, group.cost)
                try:
                    upcoming = next(groups, None)  # It is encoded while this one is on its way.
                finally:
                    results += (latest := group.wait())
                for result in latest:
                    if isinstance(result, LanternError):
                        raise result
        except Exception as cause:
            raise IncompleteError(repr(cause), results) from cause
        return cast(list[Receipt], results)

    def reset(self, topic: str, **options: Unpack[PublishOptions]) -> Receipt:
        """Tells a topic's viewers to reload. It takes the next number, or any higher `seq`."""
        return self.publish(topic, RESET, **options)

    def revoke(
        self,
        *,
        sub: str | int | None = None,
        jti: str | int | None = None,
        before: datetime | None = None,
    ) -> None:
        """Voids a user's tokens issued `before` a time, by default now; or one token, by `jti`.

        It returns once every home has stored that. After a `LanternError`, call it again later.
        """
        self._carry_out(revocation(sub, jti, before))

    def flush(self) -> None:
        """Returns when no event is pending: each has been acknowledged or has failed."""
        self._wait_for(Dispatcher.flush)

    def close(self) -> None:
        """Refuses new events, waits for the pending ones, and ends its thread."""
        self._is_closed = True
        self._wait_for(Dispatcher.aclose)
        with self._lock:
            if dispatcher := self._dispatcher:
                self._dispatcher = None
                dispatcher.loop.call_soon_threadsafe(dispatcher.loop.stop)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def _lock(self) -> "threading.RLock":
        """Orders each publisher's start, its events and its end."""
        kind = _greenlets.are_threads()
        return _locks.get(kind) or _locks.setdefault(kind, threading.RLock())

    def _add(self, drafts: list[Draft], cost: int) -> None:
        with self._lock:
            self._require_open()
            if dispatcher := self._dispatcher or self._start():
                dispatcher.add(drafts, cost)
                return
        with self._on_this_thread() as dispatcher:
            dispatcher.add(drafts, cost)

    def _carry_out(self, order: Order) -> None:
        _require_may_block()
        with self._lock:
            self._require_open()
            if dispatcher := self._dispatcher or self._start():
                work = dispatcher.carry_out(order)
                done = asyncio.run_coroutine_threadsafe(work, dispatcher.loop)
        if dispatcher:
            self._await(done)
            return
        with self._on_this_thread() as dispatcher:
            dispatcher.loop.run_until_complete(dispatcher.carry_out(order))

    @contextmanager
    def _on_this_thread(self) -> Iterator[Dispatcher]:
        """Whatever the block adds has its outcome when the block ends."""
        with asyncio.Runner(loop_factory=CallersLoop) as runner:
            dispatcher = Dispatcher(self._settings, runner.get_loop(), threading.RLock())
            try:
                yield dispatcher
            finally:
                runner.run(dispatcher.aclose())

    def _start(self) -> Dispatcher | None:
        """Gives none if the program is ending and no thread can be started, as on Python 3.12."""
        loop = LastingLoop()
        try:
            dispatcher = Dispatcher(self._settings, loop, self._lock)
            loop.start_workers()
            threading.Thread(None, _run, _THREAD_NAME, [loop], daemon=True).start()
        except Exception as error:
            loop.close()
            is_ending = isinstance(error, RuntimeError) and not threading.main_thread().is_alive()
            if is_ending and not asyncio._get_running_loop():
                return None
            raise
        self._dispatcher = dispatcher  # Only now, or `close` would wait for a loop that never ran.
        self._started.add(self)
        return dispatcher

    def _wait_for(self, step: Callable[[Dispatcher], Coroutine[None, None, None]]) -> None:
        _require_may_block()
        with self._lock:
            if not self._dispatcher:
                return
            done = asyncio.run_coroutine_threadsafe(step(self._dispatcher), self._dispatcher.loop)
        self._await(done)

    def _await(self, done: Future[None]) -> None:
        latch = Latch(self._lock)
        done.add_done_callback(lambda _: latch.open())
        latch.wait()
        done.result()

    @classmethod
    def _start_afresh_after_fork(cls) -> None:
        """The parent's threads are gone, and its pending events are its own to send."""
        _locks.clear()
        for publisher in cls._started:
            _inherited.append(publisher._dispatcher)
            publisher._dispatcher = None


_locks: "dict[bool, threading.RLock]" = {}
"""One of each kind, since gevent may replace Python's after this module has been imported."""
_inherited: list[Dispatcher | None] = []
"""A child shares these loops' sockets and selectors with its parent, so it must never free them."""

if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(after_in_child=Publisher._start_afresh_after_fork)


def _run(loop: asyncio.AbstractEventLoop) -> None:
    passed_on = None
    while True:
        try:
            loop.run_forever()
            break
        except (SystemExit, KeyboardInterrupt) as ending:
            if ending is not passed_on:  # Each task that awaited the first raises it again.
                passed_on = ending
                _greenlets.pass_to_main(ending)
    # Other threads may still be waiting in `flush` or `close`.
    loop.run_until_complete(loop.shutdown_asyncgens())
    for task in asyncio.all_tasks(loop):
        loop.run_until_complete(task)
    loop.close()


def _require_may_block() -> None:
    if threading.current_thread().name == _THREAD_NAME:
        raise RuntimeError("a future's callback must not wait for a publisher; use submit()")
