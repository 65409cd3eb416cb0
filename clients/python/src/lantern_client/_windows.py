import random

ASKS_THE_TIME = "0-0"
_SKEW_S = 2
"""How far a server's clock may be behind the guess at it."""
LANDS_AFTER_WINDOW_S = _SKEW_S + 4
"""A home writes a publish within 3 s of its arrival, or never. The rest is slack."""
_TRUSTED_S = 3_600
"""Clocks whose rates differ by 0.05% stay within the skew for this long."""
_MAX_CLOCKS = 100
"""Proxies take a header of 8 KiB."""


class ArrivalWindows:
    """Says when a request may arrive, on the clock of each server met at one address.

    A network or a proxy can hold a request long after its sender has left, and only the server can
    then keep it from being stored. One that the window does not name refuses it.
    """

    def __init__(self) -> None:
        self._readings: dict[str, tuple[int, float]] = {}
        """Each clock's time, and when it said so."""

    @property
    def has_met_several(self) -> bool:
        return len(self._readings) > 1

    def header(self, now: float, length: float) -> str:
        """The `Lantern-Window` of a request that leaves now."""
        self._readings = {
            clock: (ms, at) for clock, (ms, at) in self._readings.items() if now - at <= _TRUSTED_S
        }
        windows = []
        for clock, (ms, at) in self._readings.items():
            now_ms = int(ms + (now - at) * 1000)
            from_ms, through_ms = max(0, now_ms - _SKEW_S * 1000), now_ms + int(length * 1000)
            windows.append(f"{clock}:{from_ms}-{through_ms}")
        return ",".join(windows) or ASKS_THE_TIME

    def correct(self, clock: str, clock_ms: int, now: float) -> bool:
        """Notes what a server said as it refused a window. Returns whether it was known."""
        was_known = clock in self._readings
        if not was_known and len(self._readings) == _MAX_CLOCKS:
            # In a round robin, the oldest is the one that is needed next.
            del self._readings[random.choice(list(self._readings))]
        self._readings[clock] = clock_ms, now
        return was_known
