import logging
from collections.abc import Mapping, Sequence
from typing import Any

from ._values import Receipt, Reset

logger = logging.getLogger("lantern_client")


class LanternError(Exception):
    """Anything that went wrong. Programs look at `code`; `message` is for people."""

    def __init__(
        self,
        code: str,
        message: str,
        *,
        head: int | None = None,
        regions: Sequence[str] = (),
        limit: str | None = None,
    ) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.head = head
        """With `wrong_seq`, or `forbidden` by the topic's owner: the topic's last number."""
        self.regions = tuple(regions)
        """With `wrong_region`: the regions that serve the topic's home."""
        self.limit = limit
        """With `overloaded`: `"token"` if the token's own limit was passed."""

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def may_be_stored(self) -> bool:
        """Whether the event of a failed publish may be stored all the same."""
        return self.code == "outcome_unknown"


class ResetError(LanternError):
    """A subscription missed events for good, and had not asked for resets."""

    def __init__(self, reset: Reset) -> None:
        super().__init__(
            "reset",
            f"{reset.topic}: events were missed ({reset.reason}); reload your state and subscribe"
            f" from {reset.cursor}, or pass resets=True to get resets among the events",
        )
        self.args = (reset,)  # Pickling calls the class with these.
        self.reset = reset


class IncompleteError(LanternError):
    """`publish_all` has stopped, perhaps after storing some of its events."""

    def __init__(self, message: str, results: Sequence[Receipt | LanternError]) -> None:
        super().__init__("incomplete", message)
        self.args = message, results
        self.results = results
        """The outcome of each of the first events, in order. No later event was sent."""

    @property
    def may_be_stored(self) -> bool:
        return bool(self.results)


def refusal_of(topic: str, failure: Mapping[str, Any]) -> LanternError:
    """A replica's refusal of something that was asked of a topic."""
    regions = failure.get("regions") or ()
    advice = f"; give this home an address of {' or '.join(regions)} in homes=" if regions else ""
    return LanternError(
        failure["error"],
        f"{topic}: {failure.get('message')}{advice}",
        head=failure.get("head"),
        regions=regions,
        limit=failure.get("limit"),
    )
