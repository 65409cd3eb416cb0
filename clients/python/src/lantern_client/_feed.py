import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable
from dataclasses import replace
from datetime import datetime
from typing import Generic, Self, TypeVar, cast

from ._errors import LanternError, ResetError
from ._stream import Stream
from ._values import Event, FeedEvent, Reset

PARTS = 8
_DATA = ',"data":'

T_co = TypeVar("T_co", bound=FeedEvent | Reset, covariant=True)


class FeedSubscription(Generic[T_co]):
    """A feed's events, for `async for`. Leaving the loop ends it.

    In `async with`, it has its `cursor` when the block begins, and lasts until the block ends.
    """

    def __init__(
        self, feed: str, cursor: str | None, attach: Callable[[Stream], None], *, resets: bool
    ) -> None:
        self._feed = feed
        self._cursors = cursor.split(",") if cursor else None
        self._attach = attach
        self._wants_resets = resets
        self._parts: deque[tuple[int, Stream]] = deque()
        """They take turns."""
        self._changed = asyncio.Event()
        self._error: LanternError | None = None
        self._is_entered = self._is_closed = False

    @property
    def cursor(self) -> str | None:
        """Covers all that has been delivered. Unknown until all parts answer, unless given."""
        return ",".join(self._cursors) if self._cursors else None

    def close(self) -> None:
        """Ends any loop over it."""
        self._is_closed = True
        self._leave()

    async def __aenter__(self) -> Self:
        self._is_entered = True
        if self._cursors is None:
            await self._find_place()
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def __aiter__(self) -> AsyncIterator[T_co]:
        try:
            while item := await self._next():
                yield item
        finally:
            if not self._is_entered:
                self.close()

    async def __anext__(self) -> T_co:
        if item := await self._next():
            return item
        raise StopAsyncIteration

    async def _next(self) -> T_co | None:
        while not self._is_closed:
            before = self._cursors and self._cursors.copy()
            item = await self._take() if before else await self._find_place()
            if isinstance(item, Reset) and not self._wants_resets:
                self._cursors = before
                self._fail(ResetError(item))
            elif item:
                return cast(T_co, item)
        if self._error:
            raise self._error
        return None

    async def _take(self) -> FeedEvent | Reset | None:
        """Gives nothing if it had to wait."""
        if not self._parts:
            self._open()
        for _ in range(PARTS):
            part, stream = self._parts[0]
            self._parts.rotate(-1)
            if stream.items and isinstance(stream.items[0], Event):
                return self._unwrap(part, cast(Event, stream.take()))
            if stream.items:
                return await self._find_place()
        await self._wait([stream for _, stream in self._parts])
        return None

    def _unwrap(self, part: int, event: Event) -> FeedEvent | Reset:
        cursors, shown = cast(list[str], self._cursors), event.data
        cursors[part] = event.cursor
        place = shown["topic"], int(shown["seq"]), ",".join(cursors)
        if shown.get("reset"):
            return Reset(*place, "requested")
        # No string can hold that text, and the data is the last member.
        text = event.json[event.json.index(_DATA) + len(_DATA) : -1]
        return FeedEvent(*place, shown["data"], text, datetime.fromisoformat(shown["time"]))

    async def _find_place(self) -> Reset | None:
        """Asks each part where it stands, so that a cursor is whole, and a gap is told once."""
        self._open()
        waiting, found, gap = dict(self._parts), {}, None
        try:
            while waiting and not self._is_closed:
                await self._wait(list(waiting.values()))
                for part in [part for part, stream in waiting.items() if stream.is_answered]:
                    stream = waiting.pop(part)
                    found[part] = cast(str, stream.start)
                    if stream.items and isinstance(stream.items[0], Reset):
                        gap, found[part] = stream.items[0], stream.items[0].cursor
                    stream.end()
        finally:
            self._leave()
        if self._error:
            raise self._error
        if self._is_closed:
            return None
        self._cursors = [found[part] for part in range(PARTS)]
        return gap and replace(gap, topic=self._feed, seq=0, cursor=",".join(self._cursors))

    def _open(self) -> None:
        self._leave()
        for part in range(PARTS):
            cursor = self._cursors[part] if self._cursors else None
            stream = Stream(f"{self._feed}/{part}", cursor, {"type": "subscribe"})
            stream.changed = self._changed
            self._parts.append((part, stream))
            try:
                self._attach(stream)
            except LanternError as error:
                self._fail(error)
                raise

    async def _wait(self, streams: list[Stream]) -> None:
        """Waits for a change, unless a part has been refused or the client closed."""
        for stream in streams:
            if stream.is_ended:
                return self._fail(stream.error)
        self._changed.clear()
        await self._changed.wait()

    def _fail(self, error: LanternError | None) -> None:
        self._error = error
        self.close()

    def _leave(self) -> None:
        while self._parts:
            self._parts.pop()[1].end()
