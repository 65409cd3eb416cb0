import asyncio
import re
import ssl
from collections.abc import Callable, Mapping, Sequence
from typing import Literal, Self, TypeVar, overload

from ._addresses import Directory, home_of
from ._connection import Connection
from ._errors import LanternError, logger
from ._feed import PARTS, FeedSubscription
from ._session import Shared
from ._stream import Stream, WatchStream
from ._subscription import Subscription
from ._tokens import Token, Tokens
from ._values import Event, FeedEvent, NoValue, Reset, Status

T = TypeVar("T")

_PLACE = r"\w{1,64}-(0|[1-9]\d{0,18})"
_CURSOR = rf"(?a)0|{_PLACE}"
_FEED = r"[^/*]+(/[^/*]+)?/\*"
_MAX_LAST = 1_000
_MAX_TOPIC_BYTES = 255
_TOPICS_PER_CONNECTION = 1_000
_MAX_CONNECTIONS = 100


class Lantern:
    """Subscribes to topics, and resumes each from its cursor whenever a socket fails."""

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        token: Token | None = None,
        homes: Mapping[str, Sequence[str]] | None = None,
        on_error: Callable[[LanternError], object] = logger.warning,
        on_status: Callable[[Status], object] = logger.debug,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        """Connects to nothing until the first subscription is read.

        Args:
            addresses: Replicas or their load balancers. All count as equal.
            token: A JWT, or a function that gives a fresh one. Leave it out if auth is off.
            homes: These homes' topics are read from these addresses.
            on_error: Hears of trouble that the client is already working around.
            on_status: Hears how far the replica is behind each home.
            ssl_context: For a private certificate authority.
        """
        self._directory = Directory(addresses, homes)
        self._shared = Shared(Tokens(token), ssl_context, _soon(on_error), _soon(on_status))
        self._connections: list[Connection] = []
        self._is_closed = False

    @overload
    def subscribe(
        self, topic: str, *, cursor: str | None = ..., last: int = ..., resets: Literal[False] = ...
    ) -> Subscription[Event]: ...

    @overload
    def subscribe(
        self, topic: str, *, cursor: str | None = ..., last: int = ..., resets: bool
    ) -> Subscription[Event | Reset]: ...

    def subscribe(
        self, topic: str, *, cursor: str | None = None, last: int = 0, resets: bool = False
    ) -> Subscription[Event | Reset]:
        """Delivers a topic's events in order, with no gap and no repeat, or says that it cannot.

        Args:
            topic: Such as `"lisbon/acme/roadmap"`.
            cursor: Start after this; `"0"` is the beginning. By default, start with the next event.
            last: With no cursor, start up to this many events back. At most 1,000.
            resets: If events are missed for good, deliver a `Reset`, and do not raise `ResetError`.
        """
        if not isinstance(last, int) or not 0 <= last <= _MAX_LAST:
            raise ValueError("last is a whole number of events, up to 1,000")
        _check(topic, cursor)
        stream = Stream(topic, cursor, {"type": "subscribe"} | ({"last": last} if last else {}))
        return Subscription(stream, self._attach, resets=resets)

    @overload
    def feed(
        self, feed: str, *, cursor: str | None = ..., resets: Literal[False] = ...
    ) -> FeedSubscription[FeedEvent]: ...

    @overload
    def feed(
        self, feed: str, *, cursor: str | None = ..., resets: bool
    ) -> FeedSubscription[FeedEvent | Reset]: ...

    def feed(
        self, feed: str, *, cursor: str | None = None, resets: bool = False
    ) -> FeedSubscription[FeedEvent | Reset]:
        """Delivers every event of a project or a home, once and in its topic's order.

        Args:
            feed: Such as `"lisbon/acme/*"` or `"lisbon/*"`.
            cursor: Start after this cursor of the feed. By default, start with the next event.
            resets: Deliver each `Reset`, and do not raise `ResetError`. Its `topic` says what to
                reload: one topic, or the feed itself if its events were missed.
        """
        _check(feed, None)
        if not re.fullmatch(_FEED, feed):
            raise LanternError("bad_topic", "a feed is HOME/* or HOME/PROJECT/*")
        if cursor is not None and not re.fullmatch(",".join([_PLACE] * PARTS), cursor, re.ASCII):
            raise LanternError("bad_cursor", "a feed's cursor is eight, with commas between")
        return FeedSubscription(feed, cursor, self._attach, resets=resets)

    def watch(
        self, topic: str, *, cursor: str | None = None, every_ms: Literal[0, 250, 1000, 5000] = 0
    ) -> Subscription[Event | NoValue]:
        """Delivers a topic's newest event, and then newer ones. It skips any that are out of date.

        Args:
            topic: Such as `"lisbon/acme/tickets"`.
            cursor: That of a value which you already have.
            every_ms: The least time between values.
        """
        if every_ms not in (0, 250, 1000, 5000):
            raise ValueError("every_ms is 0, 250, 1000 or 5000")
        _check(topic, cursor)
        stream = WatchStream(topic, cursor, {"type": "watch", "every_ms": every_ms})
        return Subscription(stream, self._attach, resets=False)

    async def aclose(self) -> None:
        """Ends every subscription and socket. The subscriptions' cursors stay readable."""
        self._is_closed = True
        for connection in self._connections:
            connection.end()
        await asyncio.gather(*(one.task for one in self._connections), return_exceptions=True)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    def _attach(self, stream: Stream) -> None:
        """A socket has one stream of a topic, so a second reader of it takes another socket."""
        if self._is_closed:
            raise LanternError("closed", "this client has been closed")
        urls = self._directory.urls_of(home_of(stream.topic))
        self._connections = [one for one in self._connections if not one.task.done()]
        for connection in self._connections:
            has_room = 0 < len(connection.streams) < _TOPICS_PER_CONNECTION
            if has_room and connection.urls == urls and stream.topic not in connection.streams:
                break
        else:
            if sum(bool(one.streams) for one in self._connections) >= _MAX_CONNECTIONS:
                message = "this client has 100 sockets; let a topic's readers share a subscription"
                raise LanternError("too_many_topics", message)
            connection = Connection(urls, self._shared)
            self._connections.append(connection)
        connection.add(stream)


def _check(topic: str, cursor: str | None) -> None:
    """The replica judges both, but could not name the topic in its answer to these."""
    is_unicode = isinstance(topic, str) and topic.encode(errors="replace").decode() == topic
    if not is_unicode or not 0 < len(topic.encode()) <= _MAX_TOPIC_BYTES:
        raise LanternError("bad_topic", "a topic is valid Unicode, of 1 to 255 bytes")
    if cursor is not None and not (isinstance(cursor, str) and re.fullmatch(_CURSOR, cursor)):
        raise LanternError("bad_cursor", f"{cursor!r} is not '0' or a cursor like 'k3x9-42'")


def _soon(callback: Callable[[T], object]) -> Callable[[T], None]:
    """What the application raises goes to the loop's handler, and leaves no step half done."""

    def call(value: T) -> None:
        asyncio.get_running_loop().call_soon(callback, value)

    return call
