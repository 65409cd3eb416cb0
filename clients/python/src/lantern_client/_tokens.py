import asyncio
import functools
import inspect
import math
import random
import re
import time
from collections.abc import Awaitable, Callable
from typing import Any

import jwt

from ._addresses import backoff
from ._errors import LanternError

Token = str | Callable[[], str | Awaitable[str]]
"""A JWT, or a function that gives a fresh one. It is called again before each one expires."""

_FETCH_TIMEOUT_S = 10
_SHORTEST_USE_S = 1
_UNKNOWN_LIFE_S = 60


class Tokens:
    """Holds the current token, and knows when to ask the application for the next."""

    def __init__(self, source: Token | None) -> None:
        self._fetch = source if callable(source) else None
        self._token = None if source is None or callable(source) else _checked(source)
        self._renewal: asyncio.Task[None] | None = None
        self._expires_at = 0.0
        self._failures = 0
        self._failure = ""
        self._renew_at = 0.0

    @property
    def renewable(self) -> bool:
        return self._fetch is not None

    async def get(self) -> str | None:
        """Raises `no_token` if the application's function fails or hangs, and no token is left."""
        if self._fetch is None:
            return self._token
        if time.monotonic() >= self._renew_at:
            if not self._renewal or self._renewal.done():
                self._renewal = asyncio.create_task(self._renew(self._fetch))
            # A token that is still good is used meanwhile, since the function may hang.
            if time.monotonic() + _SHORTEST_USE_S >= self._expires_at:
                await asyncio.wait([self._renewal])
        if time.monotonic() >= self._expires_at:
            raise LanternError("no_token", f"the token function failed: {self._failure}")
        return self._token

    def accepted(self, token: str | None, left: float) -> None:
        """The replica has said how long the token has left, which no clock here can get wrong."""
        if token == self._token and self._failures == 0:
            self._use_for(left)

    def refused(self, token: str | None) -> None:
        if token == self._token:
            self._renew_at = self._expires_at = 0

    async def _renew(self, fetch: Callable[[], str | Awaitable[str]]) -> None:
        try:
            async with asyncio.timeout(_FETCH_TIMEOUT_S):
                # A plain function may block, which the event loop must not.
                given = await asyncio.to_thread(fetch)
                token = _checked(await given if inspect.isawaitable(given) else given)
            self._use_for(_likely_life(token))
            self._token, self._failures = token, 0
        # The function may await something that the application has cancelled for its own reasons.
        except (Exception, asyncio.CancelledError) as error:
            self._renew_at = time.monotonic() + _SHORTEST_USE_S + backoff(self._failures)
            self._failures += 1
            self._failure = repr(error)

    def _use_for(self, left: float) -> None:
        life = max(2 * _SHORTEST_USE_S, left)
        self._renew_at = time.monotonic() + life * random.uniform(1 / 2, 2 / 3)
        self._expires_at = time.monotonic() + life


def _checked(token: object) -> str:
    if isinstance(token, str) and re.fullmatch(r"[\w=-]+(\.[\w=-]+){2}", token.strip(), re.ASCII):
        return token.strip()
    raise ValueError("the token is not a JWT, which is text in three parts with dots between")


def rate_limit(token: str | None, name: str) -> float:
    """One of a token's limits. The replica says what is wrong with a token that is malformed."""
    try:
        return max(1, float(_claims(token or "")["lantern"]["limits"][name]))
    except (jwt.PyJWTError, LookupError, TypeError, ValueError):
        return math.inf


@functools.lru_cache(maxsize=16)
def _claims(token: str) -> dict[str, Any]:
    return jwt.decode(token, options={"verify_signature": False}) if token else {}


def _likely_life(token: str) -> float:
    """This machine's clock is believed only where it falls within the token's life."""
    claims = _claims(token)
    expiry = float(claims.get("exp", 0))
    left = expiry - max(time.time(), float(claims.get("iat", 0)))
    return left if left > 0 else _UNKNOWN_LIFE_S
