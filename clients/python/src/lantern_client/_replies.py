"""Puts whatever answers a publish in the replica's own terms."""

import re
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from typing import Any

import httpx

from ._values import Receipt

Failure = Mapping[str, Any]
"""An error as the API gives it: `error`, `message`, and perhaps more."""

TIMEOUT: Failure = {"error": "timeout", "message": "its turn did not come in time"}
PASSING_ERRORS = {
    "outcome_unknown",
    "overloaded",
    "home_unreachable",
    "not_ready",
    "unreachable",
    "no_token",
}
"""These say nothing against the event, so it is tried again, on another replica."""
ADDRESS_ERRORS = {"unauthorized", "wrong_region"}
"""These fail all of a request's events. Another address may have other keys, or be elsewhere."""

_REFUSALS = {400, 401, 403, 404, 405, 413, 429}
"""A replica refuses with no others. A proxy's 408, say, may come after it passed the request on."""
_PROXY_ERRORS = {413: "too_large", 429: "overloaded"}


@dataclass(frozen=True)
class Reply:
    """One result for each event of a request, or one failure for the whole."""

    each: Sequence[Receipt | Failure] = ()
    whole: Failure | None = None
    retry_after: float = 0

    @staticmethod
    def failed(code: str, message: str, retry_after: float = 0) -> "Reply":
        return Reply(whole={"error": code, "message": message}, retry_after=retry_after)

    @property
    def code(self) -> str | None:
        return self.whole["error"] if self.whole else None

    @property
    def failures(self) -> list[Failure]:
        return [self.whole] if self.whole else [r for r in self.each if not isinstance(r, Receipt)]

    @property
    def clock(self) -> tuple[str, int] | None:
        """The name and time of the replica's clock, if the request came outside its window."""
        match self.whole:
            case {"clock": str(name), "clock_ms": int(ms)} if re.fullmatch(r"(?a)\w{1,20}", name):
                return name, ms
        return None


def read_reply(response: httpx.Response, count: int | None) -> Reply:
    """Only a well-formed answer is believed. Any other, such as a proxy's 502, proves nothing."""
    status, retry_after = response.status_code, _seconds(response.headers.get("retry-after", "0"))
    try:
        body = response.json()
        if status in (200, 424):
            if isinstance(body, list) and len(body) == count:
                return Reply([_result(fields) for fields in body], None, retry_after)
        elif isinstance(body["error"], str) and (
            status in _REFUSALS or body["error"] in PASSING_ERRORS
        ):
            return Reply((), body, retry_after)
    except (ValueError, LookupError, TypeError, RecursionError):
        pass  # It is not from a replica.
    message = f"the answer was {status}: {response.text[:200]!r}"
    return Reply.failed(_PROXY_ERRORS.get(status, "outcome_unknown"), message, retry_after)


def _result(fields: dict[str, Any]) -> Receipt | Failure:
    if "error" in fields:
        return {**fields, "error": str(fields["error"])}
    return Receipt(fields["topic"], fields["seq"], fields["cursor"], fields["duplicate"])


def _seconds(retry_after: str) -> float:
    """A replica gives seconds, and a proxy may give a date."""
    try:
        if retry_after.isdigit():
            return float(retry_after)
        return max(0, parsedate_to_datetime(retry_after).timestamp() - time.time())
    except ValueError:
        return 0
