import asyncio
import ssl
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from time import monotonic

from ._addresses import Addresses, Directory, home_of
from ._backlog import Backlog, Batch
from ._drafts import Draft
from ._errors import LanternError
from ._orders import Order
from ._route import Route
from ._sender import Sender
from ._tokens import Token, Tokens
from ._values import Receipt

_LONGEST_TIMEOUT_S = 240
"""Keys last 5 minutes, and the last attempt needs time to arrive."""
_REQUESTS_PER_HOME = 4
_MAX_HOMES = 1_000
"""Far more than a cluster has. Misspelt topics could name any number."""


@dataclass(frozen=True)
class Settings:
    directory: Directory
    token: Token | None
    timeout: float
    max_pending_bytes: int
    ssl_context: ssl.SSLContext | None

    def __post_init__(self) -> None:
        if not 0 < self.timeout <= _LONGEST_TIMEOUT_S:
            raise ValueError(f"timeout is in seconds, up to {_LONGEST_TIMEOUT_S}: keys expire")
        Tokens(self.token)  # A malformed token raises now, and not with the first event.


@dataclass
class _Home:
    route: Route
    backlog: Backlog
    requests: int = 0


class Dispatcher:
    """Runs the requests and timers that take events to an outcome, on one event loop.

    Any thread may call `add`.
    """

    def __init__(self, settings: Settings, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self._settings = settings
        self._sender = Sender(Tokens(settings.token), settings.ssl_context)
        self._routes: dict[str, Route] = {}
        self._homes: dict[str, _Home] = {}
        """Those with events pending."""
        self._requests: set[asyncio.Task[None]] = set()
        self._orders = 0
        self._progress = asyncio.Event()
        self._lock = threading.Lock()
        """Guards the two fields below."""
        self._inbox: list[Draft] = []
        self._added_bytes = 0
        self._settled_bytes = 0

    def add(self, drafts: Sequence[Draft], cost: int) -> None:
        with self._lock:
            pending_bytes = self._added_bytes - self._settled_bytes
            if pending_bytes + cost > self._settings.max_pending_bytes:
                raise LanternError("queue_full", "too much is unacknowledged: flush, and try again")
            if not self._inbox:  # All that is added before the loop's turn shares a request.
                self.loop.call_soon_threadsafe(self._advance)
            self._added_bytes += cost
            self._inbox += drafts

    async def carry_out(self, order: Order) -> None:
        addresses = Addresses(self._settings.directory.urls_of(order.home))
        self._orders += 1
        try:
            await order.carry_out(self._sender, addresses, monotonic() + self._settings.timeout)
        finally:
            self._orders -= 1
            self._progress.set()

    async def flush(self) -> None:
        while self._orders or self._added_bytes > self._settled_bytes:
            self._progress.clear()
            await self._progress.wait()

    async def aclose(self) -> None:
        await self.flush()
        await self._sender.aclose()

    def _advance(self) -> None:
        with self._lock:
            drafts, self._inbox = self._inbox, []
        for draft in drafts:
            name = home_of(draft.topic)
            (self._homes.get(name) or self._open_home(name)).backlog.add(draft)
        for name, home in list(self._homes.items()):
            while home.requests < _REQUESTS_PER_HOME and (
                batch := home.backlog.take(monotonic(), *home.route.request_limit())
            ):
                home.requests += 1
                request = self.loop.create_task(self._send(home, batch))
                self._requests.add(request)
                request.add_done_callback(self._requests.discard)
            if not home.backlog and home.requests == 0:
                del self._homes[name]
        self._progress.set()

    def _open_home(self, name: str) -> _Home:
        if len(self._routes) > _MAX_HOMES:
            self._routes.clear()
        if name not in self._routes:
            self._routes[name] = Route(name, self._settings.directory.urls_of(name))
        route = self._routes[name]
        self._homes[name] = _Home(route, Backlog(route.budget, self._settled, self._later))
        return self._homes[name]

    async def _send(self, home: _Home, batch: Batch) -> None:
        reply = await self._sender.send(home.route, [one for _, drafts in batch for one in drafts])
        hold = home.backlog.settle(batch, reply, monotonic())
        # A wait for some topics holds up no others. One for the whole request also keeps its slot.
        keeps_slot = reply.whole is not None
        if not keeps_slot:
            home.requests -= 1
        while hold.queues:
            self._advance()
            await asyncio.sleep(hold.wait)
            hold = home.backlog.resume(hold, monotonic())
        if keeps_slot:
            home.requests -= 1
        self._advance()

    def _later(self, wait: float, step: Callable[[], None]) -> None:
        def take_step() -> None:
            step()
            self._advance()

        self.loop.call_later(wait, take_step)

    def _settled(self, draft: Draft, result: Receipt | LanternError) -> None:
        self._settled_bytes += draft.cost
        if draft.outcome.done():
            return  # Whoever waited for it was cancelled.
        if isinstance(result, Receipt):
            draft.outcome.set_result(result)
        else:
            draft.outcome.set_exception(result)
