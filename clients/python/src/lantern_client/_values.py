"""What the library hands to applications."""

from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal


@dataclass(frozen=True, slots=True)
class Json:
    """Data that is already JSON text. It is published digit for digit."""

    text: str


@dataclass(slots=True)
class Receipt:
    """Proof that an event is on the disks of a majority of its home."""

    topic: str
    seq: int
    cursor: str
    duplicate: bool
    """Its key was already stored, by an earlier publish or an earlier attempt at this one."""


@dataclass(slots=True)
class Event:
    topic: str
    seq: int
    cursor: str
    """Resumes after this event, on any replica of any region."""
    data: Any
    json: str
    """The data exactly as it was published, for numbers that a float would round."""


@dataclass(slots=True)
class FeedEvent(Event):
    """`topic` and `seq` are the event's own, and `cursor` is the feed's."""

    time: datetime
    """When it was stored."""


@dataclass(slots=True)
class Reset:
    """Events were missed for good, so reload the topic's state. Later events follow as usual."""

    topic: str
    seq: int
    cursor: str
    reason: Literal["expired", "unknown_cursor", "requested"]
    wait: float = 0
    """If the topic has many viewers: the seconds to wait before reloading."""


@dataclass(slots=True)
class NoValue:
    """Lantern has no current value for a watch, so stop using the last one."""

    topic: str
    seq: int
    cursor: str
    reason: Literal["unused", "expired", "requested"]


@dataclass(slots=True)
class Status:
    """How far the replica is behind a home. Losing the connection makes it `cut_off`."""

    home: str
    state: Literal["live", "lagging", "cut_off"]
    lag_ms: int | None
