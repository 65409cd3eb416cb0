import asyncio
from collections import deque
from collections.abc import Callable
from typing import Any

from ._errors import LanternError
from ._frames import DATA_TEXT, Frame
from ._values import Event, NoValue, Reset

Item = Event | Reset | NoValue

_BUFFER_BYTES = 1 << 20
_OVERHEAD_BYTES = 256


class Stream:
    """One topic's frames, checked and queued for the application. It outlives sockets."""

    def __init__(self, topic: str, cursor: str | None, options: dict[str, Any]) -> None:
        self.topic = topic
        self.cursor = cursor
        """Covers all that has been queued."""
        self.start = cursor
        """The cursor before the first item."""
        self.items: deque[Item] = deque()
        self.error: LanternError | None = None
        self.is_ended = False
        self.on_end: Callable[[Stream], None] | None = None
        """Set by the connection that carries it."""
        self.is_answered = False
        self.failures = 0
        """Refusals since the last answer."""
        self.changed = asyncio.Event()
        self.has_room = asyncio.Event()
        self.has_room.set()
        self._options = options
        self._bytes = 0
        self._epoch: str | None = None
        """Known while the current request has been answered."""
        self._seq = self._head = 0

    @property
    def is_caught_up(self) -> bool:
        return self.is_answered and self._seq >= self._head and not self.items

    def request(self) -> dict[str, Any]:
        place = {} if self.cursor is None else {"cursor": self.cursor}
        return {**self._options, "topic": self.topic, **place}

    def interrupt(self) -> None:
        """The replica no longer serves this topic, until it is asked again."""
        self._epoch = None

    def receive(self, frame: Frame) -> None:
        """Raises `protocol`, and queues nothing, if the frame would skip or repeat an event."""
        kind, seq = frame["type"], frame["seq"]
        if kind == "event":
            if self._epoch is None or seq != self._seq + 1:
                raise self._distrust(f"sent event {seq}")
            self._seq = seq
            cursor = f"{self._epoch}-{seq}"
            self._put(Event(self.topic, seq, cursor, frame["data"], frame[DATA_TEXT]))
            return
        cursor = f"{frame['epoch']}-{seq}"
        if kind == "reset":
            wait = frame.get("wait_ms", 0) / 1000
            self._put(Reset(self.topic, seq, cursor, frame["reason"], wait))
        elif self.cursor in (None, cursor) or (self.cursor, seq) == ("0", 0):
            self.cursor, self.start = cursor, self.start or cursor
        else:
            raise self._distrust(f"resumed from {cursor}")
        self._begin(frame["epoch"], seq, frame.get("head", 0))

    def take(self) -> Item:
        item = self.items.popleft()
        self._bytes -= _cost(item)
        if self._bytes <= _BUFFER_BYTES // 2:
            self.has_room.set()
        return item

    def end(self, error: LanternError | None = None) -> None:
        """The application gets what is queued before an error, and nothing after a close."""
        if self.on_end and not self.is_ended:
            self.on_end(self)
        self.is_ended, self.error = True, error
        if error is None:
            self.items.clear()
        self.changed.set()
        self.has_room.set()

    def _begin(self, epoch: str, seq: int, head: int) -> None:
        self._epoch, self._seq, self._head = epoch, seq, head
        self.is_answered, self.failures = True, 0
        self.changed.set()

    def _put(self, item: Item) -> None:
        self.cursor = item.cursor
        self.items.append(item)
        self._bytes += _cost(item)
        if self._bytes > _BUFFER_BYTES:
            self.has_room.clear()
        self.changed.set()

    def _distrust(self, what: str) -> LanternError:
        message = f"{self.topic}: the replica {what} when the cursor was {self.cursor}"
        return LanternError("protocol", message)


class WatchStream(Stream):
    """Holds only the newest value, so a slow application skips those that are out of date."""

    _has_had_value = False

    def receive(self, frame: Frame) -> None:
        epoch = frame["epoch"]
        held_epoch, _, held = (self.cursor or "").partition("-")
        held_seq = int(held) if held_epoch == epoch else -1
        if frame["type"] == "watching":
            self._begin(epoch, held_seq, frame["head"])
            return
        seq = frame["seq"]
        # A value that expires is followed by `no_value` with the same number.
        # The application's own cursor may be one that the home never issued.
        if seq < held_seq and self._has_had_value:
            raise self._distrust(f"sent value {seq}")
        if frame["type"] == "value":
            item: Item = Event(self.topic, seq, f"{epoch}-{seq}", frame["data"], frame[DATA_TEXT])
        else:
            item = NoValue(self.topic, seq, f"{epoch}-{seq}", frame["reason"])
        while self.items:
            self.take()
        self._has_had_value = True
        self._put(item)
        self._begin(epoch, seq, self._head if epoch == self._epoch else seq)


def _cost(item: Item) -> int:
    return _OVERHEAD_BYTES + (len(item.json) if isinstance(item, Event) else 0)
