import asyncio
from time import monotonic

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed

from ._addresses import Addresses, redial_wait
from ._deflate import Offer
from ._errors import LanternError
from ._session import HEARTBEAT_S, Session, Shared
from ._stream import Stream

_STABLE_S = 10
"""A socket that has worked for this long is forgiven the failures before it."""
_MOST_PATIENCE = 16
_CLOSE_TOO_LARGE = 1009
_CLOSE_UNAUTHORIZED = 4401
_REPLICAS_CODES = (_CLOSE_TOO_LARGE, 1012, 1013, _CLOSE_UNAUTHORIZED)
_PROTOCOL_CODES = (1002, 1007)
_NO_TOKEN = "no token was sent"
"""Such a reason is no verdict on the token, which a stalled socket has yet to deliver."""
_TOKEN_TOO_LARGE = "the token is over 32 KiB; grant patterns, such as 'lisbon/acme/*', not lists"


class Connection:
    """Keeps a socket open to some replica, for as long as it has topics."""

    def __init__(self, urls: tuple[str, ...], shared: Shared) -> None:
        self.urls = urls
        self.streams: dict[str, Stream] = {}
        self._addresses = Addresses(urls)
        self._shared = shared
        self._session: Session | None = None
        self._failures = self._timeouts = self._refusals = 0
        self._is_plain = False
        """The last socket that opened was compressed, and broke."""
        self._explained: set[str] = set()
        """The addresses whose failure the application has been told of, in this outage."""
        self.task = asyncio.create_task(self._run())

    def add(self, stream: Stream) -> None:
        self.streams[stream.topic] = stream
        stream.on_end = self._remove
        if self._session:
            self._session.ask(stream)

    def end(self, error: LanternError | None = None) -> None:
        for stream in list(self.streams.values()):
            stream.end(error)

    def _remove(self, stream: Stream) -> None:
        del self.streams[stream.topic]
        if not self.streams:
            self.task.cancel()
        elif self._session:
            self._session.leave(stream)

    async def _run(self) -> None:
        await asyncio.sleep(0)  # An eager task starts before the first stream has been added.
        while self.streams:
            url = self._addresses.current
            try:
                await self._serve(url)
            except LanternError as error:
                self._shared.on_error(error)
                # Waiting cannot mend a fixed token that every address refuses.
                if self._refusals >= len(self._addresses) and not self._shared.tokens.renewable:
                    self.end(error)
            except Exception as error:
                # One failure is routine. From the second in a row, each address's is told once.
                if self._failures > 0 and url not in self._explained:
                    self._explained.add(url)
                    message = f"cannot connect to {url}: {str(error) or repr(error)}"
                    self._shared.on_error(LanternError("unreachable", message))
            self._addresses.failed(url)
            await asyncio.sleep(redial_wait(self._failures, len(self._addresses)))
            self._failures += 1

    async def _serve(self, url: str) -> None:
        token = await self._shared.tokens.get()
        socket = await self._dial(url)
        seals = self._shared.seals.setdefault(self.urls, {})
        session = self._session = Session(socket, self.streams, self._shared, seals, token)
        opened_at = monotonic()
        has_broken = True  # Only a close can say otherwise.
        try:
            # A slow link looks like a dead replica, so repeated timeouts double the time allowed.
            await session.run(patience=min(_MOST_PATIENCE, 2 ** max(0, self._timeouts - 1)))
        except ConnectionClosed as closed:
            may_have_broken = monotonic() - opened_at < _STABLE_S and not session.timed_out
            code = next((frame.code for frame in (closed.rcvd, closed.sent) if frame), None)
            has_broken = code in _PROTOCOL_CODES or (
                may_have_broken and code not in _REPLICAS_CODES
            )
            if not closed.rcvd or closed.rcvd.code not in (_CLOSE_UNAUTHORIZED, _CLOSE_TOO_LARGE):
                raise
            if token and closed.rcvd.reason.startswith(_NO_TOKEN):
                raise
            self._shared.tokens.refused(session.token)
            self._refusals += 1
            cause = _TOKEN_TOO_LARGE if closed.rcvd.code == _CLOSE_TOO_LARGE else closed.rcvd.reason
            raise LanternError("unauthorized", cause or "the token was refused") from None
        finally:
            self._session = None
            self._is_plain = has_broken and not self._is_plain
            socket.transport.abort()
            if session.is_accepted:
                self._refusals = 0
            if monotonic() - opened_at >= _STABLE_S and not session.timed_out:
                self._timeouts = 0
            if monotonic() - opened_at >= _STABLE_S:
                self._failures = 0
                self._explained.clear()
            self._timeouts += session.timed_out

    async def _dial(self, url: str) -> ClientConnection:
        return await connect(
            f"ws{url.removeprefix('http')}/v1/ws?heartbeat={HEARTBEAT_S}&movable=1",
            ssl=(self._shared.ssl_context or True) if url.startswith("https") else None,
            compression=None,
            extensions=None if self._is_plain else [Offer()],
            ping_interval=None,  # A pong waits behind events, so a slow reader would seem dead.
        )
