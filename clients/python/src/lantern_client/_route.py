"""What a publisher has learned of the way to a home."""

import math
import re
from collections.abc import Sequence

from ._addresses import Addresses
from ._drafts import BATCH_MAX_BYTES, Draft
from ._pace import Pace
from ._replies import Failure, Reply
from ._tokens import rate_limit

TIMEOUT_S = 8
"""A replica answers within 5 s; the rest is for the way there and back."""
_LONGEST_TIMEOUT_S = 60
_SMALLEST_REQUEST_BYTES = 4_000
_LONGEST_PAUSE_S = 60
"""So that one wild `Retry-After` cannot stop a publisher for good."""


class RetryBudget:
    """How many events may be sent again to a home that is short of capacity.

    A retry that succeeds is given back, so a backlog drains at full speed after the trouble.
    """

    _BURST_EVENTS = 4_000
    _FLOOR_EVENTS_PER_S = 500
    _SHARE_OF_STORED = 0.1

    def __init__(self) -> None:
        self._events: float = self._BURST_EVENTS
        self._at = 0.0

    def stored(self, events: int, *, were_retried: bool) -> None:
        self._events += events * (self._SHARE_OF_STORED + were_retried)

    def try_take(self, events: int, now: float) -> bool:
        earned = (now - self._at) * self._FLOOR_EVENTS_PER_S
        self._events, self._at = min(self._BURST_EVENTS, self._events + earned), now
        if events > self._events:
            return False
        self._events -= events
        return True


class HeldSeal:
    """A home's signed word of how far it had come. Shown again, it reveals a rollback."""

    _SHOW_EVERY_S = 1

    def __init__(self, home: str) -> None:
        self._home = self._held = home  # The name alone asks for a first seal.
        # A misspelt topic can start with anything, and a header cannot hold that.
        self._show_at = 0 if re.fullmatch(r"(?a)[\w.-]{1,63}", home) else math.inf

    def to_show(self, now: float) -> str | None:
        return self._held if now >= self._show_at else None

    def answered(self, shown: str, given: str, now: float) -> None:
        """A new seal stands only for the one that was shown, so it replaces no other."""
        self._show_at = now + self._SHOW_EVERY_S
        if shown == self._held and given.startswith(f"{self._home}:") and given.isascii():
            self._held = given


class Route:
    """Which replica takes one home's requests, and how large they may be.

    A slow link looks like a dead replica. Each timeout therefore shrinks the next request, and an
    event that is larger still gets more time.
    """

    def __init__(self, home: str, urls: Sequence[str]) -> None:
        self.addresses = Addresses(urls)
        self.seal = HeldSeal(home)
        self.budget = RetryBudget()
        self.pace = Pace()
        self.room_bytes: float = BATCH_MAX_BYTES
        self.token: str | None = None
        """The last one that was sent."""
        self._refusal: Failure | None = None
        self._paused_until = 0.0

    def request_limit(self) -> tuple[float, float]:
        """Events and bytes. A replica takes at most a second's worth of a token's limits."""
        room_bytes = min(self.room_bytes, rate_limit(self.token, "bytes_per_s"))
        return rate_limit(self.token, "events_per_s"), room_bytes

    def cost(self, drafts: Sequence[Draft]) -> float:
        """How many seconds the token's limits take to allow these."""
        per_s = rate_limit(self.token, "bytes_per_s")
        for_bytes = sum(draft.data_bytes for draft in drafts) / per_s if per_s < math.inf else 0
        return max(len(drafts) / rate_limit(self.token, "events_per_s"), for_bytes)

    def pause(self, reply: Reply, now: float) -> None:
        """An overloaded home's wait holds for later events too, or giving up would defeat it."""
        self._refusal = reply.whole
        self._paused_until = now + min(reply.retry_after, _LONGEST_PAUSE_S)

    def standing_refusal(self, now: float) -> Reply | None:
        left = self._paused_until - now
        return Reply(whole=self._refusal, retry_after=left) if left > 0 else None

    def timeout(self, size: int) -> float:
        return min(_LONGEST_TIMEOUT_S, TIMEOUT_S * max(1, size / self.room_bytes))

    def timed_out(self, size: int) -> None:
        self.room_bytes = max(_SMALLEST_REQUEST_BYTES, min(self.room_bytes, size) / 8)

    def answered(self, size: int, took: float) -> None:
        fits_in_half_the_time = size * TIMEOUT_S / 2 / max(took, 0.001)
        self.room_bytes = min(BATCH_MAX_BYTES, max(self.room_bytes, fits_in_half_the_time))
