"""Turns a call of `publish` into the bytes that every attempt sends."""

import json
import os
import re
import time
from datetime import timedelta
from json.encoder import encode_basestring
from typing import NoReturn, Protocol, TypedDict

from ._errors import LanternError
from ._values import Json, Receipt

BATCH_MAX_BYTES = 1_000_000
"""A quarter of what a replica takes, and just inside what a stock nginx does."""
RESET = object()
"""Stands in for the data of a reset."""

_ALL_BUT_SPACE = re.compile(rb'"(?:[^"\\]++|\\.)*+"|[^"\s]+')
"""A replica drops the whitespace between tokens."""
_OVERHEAD_BYTES = 256
"""What an event costs beyond its text, so that the memory limit also holds for tiny ones."""
_ARRIVES_LATE_S = 4
"""A key outlasts the deadline by 10 s, and a request may land 6 s after its window."""


class PublishOptions(TypedDict, total=False):
    key: str | None
    """Makes a repeat harmless for 5 minutes, even from another process. By default one is drawn."""
    seq: int | None
    """Store the event only as this number, or fail with `wrong_seq`."""
    writer: str | None
    """Owns the topic from now on, so that others' events are `forbidden`."""
    keep: str | timedelta | None
    """Watchers get this event for so long, such as `"7d"`. At most 30 days, and 4 KiB of data."""


class Outcome(Protocol):
    """What the futures of `asyncio` and of `concurrent` have in common."""

    def done(self) -> bool: ...
    def set_result(self, result: Receipt, /) -> None: ...
    def set_exception(self, exception: LanternError, /) -> None: ...


class Draft:
    """An event that is not yet acknowledged."""

    __slots__ = (
        "content",
        "cost",
        "deadline",
        "has_one_place",
        "in_doubt",
        "lands_by",
        "outcome",
        "seq",
        "topic",
        "wall_deadline",
    )

    def __init__(
        self, topic: str, data: object, options: PublishOptions, timeout: float, outcome: Outcome
    ) -> None:
        self.topic = topic
        self.content = _encode(topic, data, options)
        self.cost = len(self.content) + _OVERHEAD_BYTES
        self.outcome = outcome
        self.seq = options.get("seq")
        self.has_one_place = self.seq is not None and data is not RESET
        """It has a `seq`, and is no reset, which could skip to that over later events."""
        self.allow(timeout)
        self.in_doubt = False
        """An attempt may have been stored, so no later refusal can show that it was not."""
        self.lands_by = 0.0
        """Until when such an attempt may still be stored."""

    @property
    def data_bytes(self) -> int:
        """What counts against a token's `bytes_per_s`. No name or string before it can match."""
        _, _, data = self.content[:-1].partition(b',"data":')
        return sum(map(len, _ALL_BUT_SPACE.findall(data)))

    def allow(self, timeout: float) -> None:
        """Starts its time, or starts it again while it has yet to be handed over."""
        self.deadline = time.monotonic() + timeout
        self.wall_deadline = time.time() + timeout

    def time_left(self, now: float) -> float:
        """Keys expire while this machine sleeps, so a repeat heeds the wall clock too."""
        left = self.deadline - now
        return min(left, self.wall_deadline - time.time()) if self.in_doubt else left

    def arrives_within(self, now: float) -> float:
        """How long a request with this event may take to arrive, if it leaves now."""
        return float("inf") if self.has_one_place else self.time_left(now) + _ARRIVES_LATE_S


def _refuse_constant(name: str) -> NoReturn:
    raise ValueError(f"{name} is not JSON")


_dumps = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":")).encode
_check = json.JSONDecoder(parse_int=len, parse_float=len, parse_constant=_refuse_constant).decode


def _encode(topic: str, data: object, options: PublishOptions) -> bytes:
    if data is RESET:
        member = '"reset":true'
    elif isinstance(data, Json):
        _check(data.text)  # Text such as `1,"topic":"x"` must not reach outside its own event.
        member = f'"data":{data.text}'
    else:
        member = f'"data":{_dumps(data)}'
    text = f'{{"topic":{encode_basestring(topic)},{_members(options)}{member}}}'
    # UTF-8 has no form for half of a surrogate pair, and this handler writes JSON's escape for it.
    content = text.encode(errors="backslashreplace")
    if len(content) >= BATCH_MAX_BYTES:
        raise LanternError("too_large", f"{topic}: data is over 256 KiB")
    return content


def _members(options: PublishOptions) -> str:
    text = ""
    for name, value in options.items():
        if name not in PublishOptions.__optional_keys__:
            raise TypeError(f"{name!r} is not an option; those are key, seq, writer and keep")
        if isinstance(value, timedelta):
            text += f'"{name}":"{round(value.total_seconds())}s",'
        elif value is not None:
            text += f'"{name}":{_dumps(value)},'
    if options.get("key") is None:
        # A process may be copied with its memory at any moment, so no part of a key is drawn ahead.
        # The time tells apart copies of a machine whose random source has not noticed the copying.
        text += f'"key":"{os.urandom(9).hex()}{time.time_ns():x}",'
    return text
