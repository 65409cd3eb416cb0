from collections.abc import AsyncIterator, Callable
from typing import Generic, Self, TypeVar, cast

from ._errors import ResetError
from ._stream import Item, Stream
from ._values import Reset

T_co = TypeVar("T_co", bound=Item, covariant=True)


class Subscription(Generic[T_co]):
    """A topic's events or values, for `async for`. Leaving the loop ends it.

    In `async with`, it has its place in the topic when the block begins, and lasts until the block
    ends.
    """

    def __init__(self, stream: Stream, attach: Callable[[Stream], None], *, resets: bool) -> None:
        self._stream = stream
        self._attach = attach
        self._wants_resets = resets
        self._is_entered = False
        self._cursor: str | None = None

    @property
    def cursor(self) -> str | None:
        """Covers all that has been delivered. Unknown until the first answer, unless given."""
        return self._cursor or self._stream.start

    @property
    def caught_up(self) -> bool:
        """Whether the replica's replay is over, and all that has arrived has been delivered."""
        return self._stream.is_caught_up

    def close(self) -> None:
        """Ends any loop over it."""
        self._stream.end()

    async def __aenter__(self) -> Self:
        self._is_entered = True
        try:
            while not self._stream.is_answered and await self._wait():
                pass
        except BaseException:
            self.close()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def __aiter__(self) -> AsyncIterator[T_co]:
        try:
            while self._stream.items or await self._wait_for_item():
                yield self._take()
        finally:
            if not self._is_entered:
                self.close()

    async def __anext__(self) -> T_co:
        if not await self._wait_for_item():
            raise StopAsyncIteration
        return self._take()

    def _take(self) -> T_co:
        item = self._stream.take()
        if isinstance(item, Reset) and not self._wants_resets:
            self.close()
            self._stream.error = ResetError(item)
            raise self._stream.error
        self._cursor = item.cursor
        return cast(T_co, item)

    async def _wait_for_item(self) -> bool:
        while not self._stream.items:
            if not await self._wait():
                return False
        return True

    async def _wait(self) -> bool:
        """Waits for a change. Returns false if it is closed, and raises if it was refused."""
        stream = self._stream
        if stream.error:
            raise stream.error
        if stream.is_ended:
            return False
        if stream.on_end is None:
            self._attach(stream)
        stream.changed.clear()
        await stream.changed.wait()
        return True
