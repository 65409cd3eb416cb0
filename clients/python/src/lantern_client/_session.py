"""The life of one WebSocket."""

import asyncio
import json
import ssl
from collections import Counter
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from time import monotonic
from typing import Any, NoReturn

from websockets.asyncio.client import ClientConnection
from websockets.exceptions import ConnectionClosed

from ._addresses import backoff, home_of
from ._deflate import text_of
from ._errors import LanternError, refusal_of
from ._frames import Frame, read_frame
from ._stream import Stream
from ._tokens import Tokens
from ._values import Status

HEARTBEAT_S = 2
_SLOWEST_BYTES_PER_S = 4_000
"""A large frame is given the time that it needs at 32 kbit/s."""
_TICK_S = 0.5
_HOLD_UP_OTHERS_S = 0.1
_REST_PER_HOLD_UP = 10
"""After a wait in vain, none follows for so many times as long, or slow loops' would add up."""
_TOPIC_FRAMES = {"event", "subscribed", "reset", "watching", "value", "no_value"}
_PASSING_ERRORS = {"overloaded", "not_ready", "unauthorized"}
"""`unauthorized` concerns the connection, which mends it with a new token."""


@dataclass(frozen=True)
class Shared:
    """What all of a client's sockets have in common."""

    tokens: Tokens
    ssl_context: ssl.SSLContext | None
    on_error: Callable[[LanternError], None]
    on_status: Callable[[Status], None]
    seals: dict[tuple[str, ...], dict[str, str]] = field(default_factory=dict)
    """For each list of addresses, each home's word of how far it had come."""
    statuses: "dict[Session, dict[str, Status]]" = field(default_factory=dict)
    """What each open socket last heard of each home."""


class Session:
    """Asks for a connection's topics on one socket, and hands each its frames."""

    def __init__(
        self,
        socket: ClientConnection,
        streams: dict[str, Stream],
        shared: Shared,
        seals: dict[str, str],
        token: str | None,
    ) -> None:
        self.token = token
        self.is_accepted = token is None
        self.timed_out = False
        self._socket = socket
        self._streams = streams
        self._shared = shared
        self._seals = seals
        self._outbox: asyncio.Queue[str] = asyncio.Queue()
        self._tasks: set[asyncio.Task[None]] = set()
        self._asked: dict[str, Stream] = {}
        self._leaving: Counter[str] = Counter()
        """Unanswered unsubscribes. Until then, a topic's frames belong to its earlier stream."""
        self._homes: dict[str, Status] = {}
        self._silence = 0.0
        """Counted in ticks, and only while reading, so a slow application is not silence."""
        self._is_reading = True
        self._may_wait_at = 0.0

    async def run(self, patience: int) -> NoReturn:
        """Ends by raising why the socket can no longer be used."""
        if self.token:
            self._send(type="auth", token=self.token)
        self._send(type="heartbeat", seconds=HEARTBEAT_S, seal=",".join(self._seals.values()))
        for stream in self._streams.values():
            self.ask(stream)
        self._start(self._write())
        self._start(self._watch(2 * HEARTBEAT_S * patience))
        self._start(self._renew_tokens())
        self._shared.statuses[self] = self._homes
        try:
            while True:
                message = await self._socket.recv()
                self._silence = 0
                try:
                    served = self._receive(read_frame(text_of(message)))
                except (ValueError, LookupError, TypeError, RecursionError) as error:
                    raise LanternError("protocol", f"a frame is malformed: {error!r}") from error
                if served and not served.has_room.is_set():
                    await self._wait_for_room(served)
        finally:
            for task in self._tasks:
                task.cancel()
            for stream in self._asked.values():
                stream.interrupt()
            self._withdraw_statuses()

    def ask(self, stream: Stream, **options: object) -> None:
        if stream.is_ended:
            return
        if stream.has_room.is_set():
            self._asked[stream.topic] = stream
            self._send(**stream.request(), **options)
        else:
            # The wait is this client's own, so the replica is not to judge the cursor afresh.
            self._start(self._ask_later(stream, 0, resumes=True))

    def leave(self, stream: Stream) -> None:
        if self._asked.pop(stream.topic, None):
            stream.interrupt()
            self._leaving[stream.topic] += 1
            self._send(type="unsubscribe", topic=stream.topic)

    def _receive(self, frame: Frame) -> Stream | None:
        kind = frame["type"]
        if kind in _TOPIC_FRAMES or (kind == "error" and "topic" in frame):
            topic = frame["topic"]
            stream = None if topic in self._leaving else self._asked.get(topic)
            if stream and kind != "error":
                stream.receive(frame)
                return stream
            if stream:
                self._refused(stream, refusal_of(topic, frame))
        elif kind == "ping":
            self._silence = -frame.get("next_bytes", 0) / _SLOWEST_BYTES_PER_S
        elif kind == "unsubscribed":
            self._leaving -= Counter([frame["topic"]])
            if (home := home_of(frame["topic"])) not in map(home_of, self._asked):
                self._leave_home(home)  # The replica will say no more of it here.
        elif kind == "authed":
            self.is_accepted = True
            if "expires_in_ms" in frame:
                self._shared.tokens.accepted(self.token, frame["expires_in_ms"] / 1000)
        elif kind == "seal":
            self._seals[frame["home"]] = str(frame["seal"])
        elif kind == "status":
            status = Status(frame["home"], frame["state"], frame["lag_ms"])
            self._homes[status.home] = status
            self._shared.on_status(status)
        elif kind == "error":
            self._shared.on_error(LanternError(frame["error"], frame["message"]))
        return None

    def _withdraw_statuses(self) -> None:
        del self._shared.statuses[self]
        for home in list(self._homes):
            if self._streams:
                self._shared.on_status(Status(home, "cut_off", None))
            else:
                self._leave_home(home)

    def _leave_home(self, home: str) -> None:
        """Another socket's word of it stands again."""
        own = self._homes.pop(home, None)
        others = [homes[home] for homes in self._shared.statuses.values() if home in homes]
        if own and (other := next((it for it in others if it.state != own.state), None)):
            self._shared.on_status(other)

    def _refused(self, stream: Stream, error: LanternError) -> None:
        del self._asked[stream.topic]
        stream.interrupt()
        if error.code not in _PASSING_ERRORS:
            stream.end(error)
            return
        if error.limit and stream.failures == 0:
            self._shared.on_error(error)
        self._start(self._ask_later(stream, backoff(stream.failures)))
        stream.failures += 1

    async def _wait_for_room(self, stream: Stream) -> None:
        """Stops reading. If that holds up other topics, it leaves this one until there is room."""
        self._is_reading = False
        while not stream.has_room.is_set():
            is_resting = self._holds_up_others(stream) and monotonic() < self._may_wait_at
            with suppress(TimeoutError):
                async with asyncio.timeout(0 if is_resting else _HOLD_UP_OTHERS_S):
                    await stream.has_room.wait()
            if not stream.has_room.is_set() and self._holds_up_others(stream):
                if not is_resting:
                    self._may_wait_at = monotonic() + _REST_PER_HOLD_UP * _HOLD_UP_OTHERS_S
                self.leave(stream)
                self.ask(stream)
                break
        self._is_reading = True

    def _holds_up_others(self, stream: Stream) -> bool:
        """A feed's parts share one loop, which waits for another only until that has a place."""
        return any(
            other.changed is not stream.changed or other.cursor is None
            for other in self._streams.values()
        )

    async def _ask_later(self, stream: Stream, wait: float, **options: object) -> None:
        await asyncio.sleep(wait)
        await stream.has_room.wait()
        self.ask(stream, **options)

    async def _watch(self, allowed: float) -> None:
        while self._silence <= allowed:
            await asyncio.sleep(_TICK_S)
            self._silence += _TICK_S if self._is_reading else 0
        self.timed_out = True
        self._socket.transport.abort()

    async def _renew_tokens(self) -> None:
        while self._shared.tokens.renewable:
            await asyncio.sleep(_TICK_S)
            # The replica closes the socket as the token expires, and the failure is reported then.
            with suppress(LanternError):
                if (token := await self._shared.tokens.get()) != self.token:
                    self.token = token
                    self._send(type="auth", token=token)

    async def _write(self) -> None:
        with suppress(ConnectionClosed):  # The reader meets it too.
            while True:
                await self._socket.send(await self._outbox.get())

    def _send(self, **request: object) -> None:
        self._outbox.put_nowait(json.dumps(request))

    def _start(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
