import re
import time
from collections.abc import Sequence
from datetime import timedelta
from typing import Any, Literal, TypedDict

import jwt

_SHORTEST_SECRET_BYTES = 32


class TokenLimits(TypedDict, total=False):
    events_per_s: int
    bytes_per_s: int
    topics: int


def make_token(
    key: str | bytes,
    *,
    sub: str | None = None,
    subscribe: Sequence[str] = (),
    publish: Sequence[str] = (),
    reset: Sequence[str] = (),
    presence: Sequence[str] = (),
    info: object = None,
    revoke: bool = False,
    admin: bool = False,
    limits: TokenLimits | None = None,
    ttl: float | timedelta = 900,
    jti: str | None = None,
    audience: str | Sequence[str] | None = None,
    issuer: str | None = None,
    algorithm: Literal["HS256", "RS256", "ES256"] = "HS256",
    key_id: str | None = None,
) -> str:
    """Signs a token that grants the given patterns, such as `"lisbon/acme/*"`, for `ttl` seconds.

    `key` is the content of the cluster's `hmac_secret_file`. For RS256 and ES256 it is a private
    key in PEM, and the package's `crypto` extra must be installed.
    """
    seconds = round(ttl.total_seconds() if isinstance(ttl, timedelta) else ttl)
    if seconds <= 0:
        raise ValueError("ttl must be at least a second")
    secret = key.encode() if isinstance(key, str) else key
    # The server reads its file in the same way: only text can have a line ending from Windows.
    secret = secret.removesuffix(b"\r\n" if re.fullmatch(rb"[ -~]*\r\n", secret) else b"\n")
    if len(secret) < _SHORTEST_SECRET_BYTES:
        raise ValueError("the key is under 32 bytes; pass the key file's content, not its name")
    patterns = {"subscribe": subscribe, "publish": publish, "reset": reset, "presence": presence}
    grants = {name: _listed(given) for name, given in patterns.items() if given}
    extras = _given(info=info, revoke=revoke or None, admin=admin or None, limits=limits)
    now = int(time.time())
    claims = _given(iat=now, exp=now + seconds, sub=sub, jti=jti, aud=audience, iss=issuer)
    return jwt.encode(claims | {"lantern": grants | extras}, secret, algorithm, _given(kid=key_id))


def _listed(patterns: Sequence[str]) -> list[str]:
    """A lone string is one pattern. Taken apart, its `*` would grant every topic."""
    return [patterns] if isinstance(patterns, str) else list(patterns)


def _given(**fields: object) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}
