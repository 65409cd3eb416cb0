"""Which replica to try next, and when."""

import random
import re
from collections.abc import Mapping, Sequence
from urllib.parse import urlsplit


class Addresses:
    """The replicas to try, in turn from a random one, so that clients spread over them."""

    def __init__(self, urls: Sequence[str]) -> None:
        self._urls = random.sample(urls, len(urls))

    def __len__(self) -> int:
        return len(self._urls)

    @property
    def current(self) -> str:
        return self._urls[0]

    def failed(self, url: str) -> None:
        """Moves on, unless an earlier failure of the same replica already has."""
        if url == self.current:
            self._urls.append(self._urls.pop(0))


class Directory:
    """The HTTP addresses that serve each home."""

    def __init__(
        self, addresses: str | Sequence[str], homes: Mapping[str, Sequence[str]] | None
    ) -> None:
        self._usual = _checked(addresses)
        self._listed = {home: _checked(listed) for home, listed in (homes or {}).items()}

    def urls_of(self, home: str) -> tuple[str, ...]:
        return self._listed.get(home, self._usual)


def home_of(topic: str) -> str:
    return topic.partition("/")[0]


def backoff(failures: int, first: float = 0.5, longest: float = 10) -> float:
    """Seconds between none and a ceiling that doubles, so that a crowd never returns together."""
    return random.uniform(0, min(longest, first * 2 ** min(failures, 16)))


def redial_wait(failures: int, addresses: int) -> float:
    """Grows only after the other addresses have had a try, or a few tries of a balancer's.

    A busy replica turns viewers away for the sake of those with room.
    """
    quick_tries = min(15, max(3, addresses - 1))
    return backoff(max(0, failures - quick_tries))


def _checked(addresses: str | Sequence[str]) -> tuple[str, ...]:
    urls = []
    for address in [addresses] if isinstance(addresses, str) else addresses:
        match = re.fullmatch(r"(?:http|ws)(s?://[^?#\s]+?)/*", address.strip())
        if not match or not (parts := urlsplit(match[0])).hostname or parts.port == 0:
            raise ValueError(f"{address!r} is not an address like 'https://example.com'")
        urls.append(f"http{match[1]}")
    if not urls:
        raise ValueError("list at least one address, such as 'https://example.com'")
    return tuple(urls)
