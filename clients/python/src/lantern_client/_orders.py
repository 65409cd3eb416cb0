"""Requests that are safe to repeat, and are repeated until they have taken effect."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from itertools import count
from math import ceil
from time import monotonic
from typing import Any

from ._addresses import Addresses, backoff
from ._errors import refusal_of
from ._replies import PASSING_ERRORS, Reply
from ._sender import Sender

_UNLISTED_HOMES = "*"
"""Stands for the homes that one process has yet to list. It holds for that answer alone."""


@dataclass(frozen=True)
class Order:
    home: str
    path: str
    body: dict[str, Any]
    judge: Callable[[object], Reply | None]
    """Reads an answer's JSON, or gives `None` if that is not in this request's own form."""

    async def carry_out(self, sender: Sender, addresses: Addresses, deadline: float) -> None:
        for failures in count():
            reply = await sender.call(addresses.current + self.path, self.body, self.judge)
            if not reply.whole:
                return
            may_pass = reply.code in PASSING_ERRORS or (reply.code, failures) == ("unauthorized", 0)
            wait = reply.retry_after + backoff(failures)
            if not may_pass or monotonic() + wait >= deadline:
                raise refusal_of(self.path, reply.whole)
            addresses.failed(addresses.current)
            await asyncio.sleep(wait)


def revocation(sub: str | int | None, jti: str | int | None, before: datetime | None) -> Order:
    if (sub is None) == (jti is None):
        raise TypeError("give either sub or jti")
    body: dict[str, Any] = {"jti": jti} if sub is None else {"sub": sub}
    if before is not None:
        body["before"] = ceil(before.timestamp())  # An iat is rounded down.
    results: dict[str, str] = {}

    def judge(answer: object) -> Reply | None:
        match answer:
            case {"homes": dict(homes), **rest} if homes:
                if "before" in rest:  # Or each attempt would void the tokens issued since the last.
                    body.setdefault("before", rest["before"])
                results.pop(_UNLISTED_HOMES, None)
                results.update({it: str(homes[it]) for it in homes if results.get(it) != "stored"})
                if lacking := sorted(home for home in results if results[home] != "stored"):
                    message = f"not stored in {', '.join(lacking)}; revoke it again later"
                    return Reply.failed(results[lacking[0]], message)
                return Reply()
        return None

    return Order("", "/v1/revoke", body, judge)
