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
        self._is_placed = self._cursors is not None
        """If not, the parts are read from their heads, and some have yet to answer."""
        self._gap: Reset | None = None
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
        try:
            if not self._parts and not self._is_closed:
                self._open()
            while self._cursors is None and not self._is_closed:
                await self._find_place()
        except BaseException:
            self.close()
            raise
        if self._error:
            raise self._error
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
        """All its state is in the feed, so a wait that is cancelled loses nothing."""
        while not self._is_closed:
            if not self._parts:
                self._open()
            before = self._cursors and self._cursors.copy()
            item = await (self._take() if self._is_placed else self._find_place())
            if isinstance(item, Reset) and not self._wants_resets:
                self._cursors = before
                self._fail(ResetError(item))
            elif item:
                return cast(T_co, item)
        if self._error:
            raise self._error
        return None

    async def _take(self) -> FeedEvent | Reset | None:
        """Gives nothing if it had to wait, or has met a gap."""
        for _ in range(PARTS):
            part, stream = self._parts[0]
            self._parts.rotate(-1)
            if stream.items and isinstance(stream.items[0], Event):
                return self._unwrap(part, cast(Event, stream.take()))
            if stream.items:
                self._gap, self._is_placed = cast(Reset, stream.take()), False
                self._open()
                return None
        await self._wait()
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
        """Takes the heads once all have answered, so a cursor is whole, and a gap is told once."""
        if not all(stream.is_answered for _, stream in self._parts):
            await self._wait()
            return None
        heads = [cast(str, stream.start or stream.cursor) for _, stream in self._parts]
        gap, held = self._gap, self._cursors
        trusts_held = held and gap and gap.reason != "unknown_cursor"
        self._cursors = list(map(_later, heads, held or [])) if trusts_held else heads
        self._gap, self._is_placed = None, True
        if self._cursors != heads:
            self._open()
        return gap and replace(gap, topic=self._feed, seq=0, cursor=",".join(self._cursors))

    def _open(self) -> None:
        self._leave()
        for part in range(PARTS):
            cursor = self._cursors[part] if self._cursors and self._is_placed else None
            stream = Stream(f"{self._feed}/{part}", cursor, {"type": "subscribe"})
            stream.changed = self._changed
            self._parts.append((part, stream))
            try:
                self._attach(stream)
            except LanternError as error:
                self._fail(error)
                raise

    async def _wait(self) -> None:
        """Waits for a change, unless a part has been refused or the client closed."""
        for _, stream in self._parts:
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


def _later(found: str, held: str) -> str:
    """A replica that is behind must not lead a part back over events that have been delivered."""
    (epoch, _, seq), (held_epoch, _, held_seq) = found.partition("-"), held.partition("-")
    return held if held_seq and held_epoch == epoch and int(held_seq) > int(seq) else found
