import math

BURST_S = 1
"""A replica lets a user be this far ahead of its token's limits."""
_MARGIN_S = 0.05
"""The last request may have been slower on its way than the next."""
_PACED_FOR_S = 60


class Pace:
    """Spaces one home's requests out by a token's limits, for a while after a refusal for them.

    Refusals and their waits would leave much of the limit unused. It is of no use behind a
    balancer, where each server counts for itself.
    """

    def __init__(self) -> None:
        self._paid_at = self._until = -math.inf

    def refused(self, now: float) -> None:
        self._paid_at, self._until = max(self._paid_at, now + BURST_S), now + _PACED_FOR_S

    def wait(self, cost: float, now: float) -> float:
        """Books a request that takes `cost` seconds of the limits, and says how long it waits."""
        if now > self._until:
            return 0
        start = max(now, self._paid_at + cost - BURST_S + _MARGIN_S)
        self._paid_at = max(self._paid_at, start) + cost
        return start - now
