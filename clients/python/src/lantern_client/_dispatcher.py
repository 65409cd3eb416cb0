import asyncio
import ssl
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from time import monotonic

from ._addresses import Addresses, Directory, home_of
from ._backlog import Backlog, Batch, Hold
from ._drafts import Draft
from ._errors import LanternError, logger
from ._orders import Order
from ._replies import Reply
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

    def __init__(
        self, settings: Settings, loop: asyncio.AbstractEventLoop, lock: "threading.RLock"
    ) -> None:
        self.loop = loop
        self._settings = settings
        self._sender = Sender(Tokens(settings.token), settings.ssl_context)
        self._routes: dict[str, Route] = {}
        self._homes: dict[str, _Home] = {}
        """Those with events pending."""
        self._requests: set[asyncio.Task[Reply]] = set()
        self._orders = 0
        self._progress = asyncio.Event()
        self._lock = lock
        """Guards the four fields below."""
        self._is_turn_due = False
        self._is_closed = False
        self._inbox: list[Draft] = []
        self._added_bytes = 0
        self._settled_bytes = 0

    def add(self, drafts: Sequence[Draft], cost: int) -> None:
        with self._lock:
            pending_bytes = self._added_bytes - self._settled_bytes
            if pending_bytes + cost > self._settings.max_pending_bytes:
                raise LanternError("queue_full", "too much is unacknowledged: flush, and try again")
            # A signal handler may close or flush at any call, so none comes between these steps.
            if self._is_closed:
                raise LanternError("closed", "this publisher has been closed")
            self._added_bytes += cost
            self._inbox += drafts
            if not self._is_turn_due:  # All that is added before that turn shares a request.
                with suppress(RuntimeError):  # A handler has sent these, and closed the loop.
                    self.loop.call_soon_threadsafe(self._advance)
                # Only now, since a handler may have raised, or may have had the turn taken.
                self._is_turn_due = self._inbox != []

    async def carry_out(self, order: Order) -> None:
        addresses = Addresses(self._settings.directory.urls_of(order.home))
        self._orders += 1
        try:
            await order.carry_out(self._sender, addresses, monotonic() + self._settings.timeout)
        finally:
            self._orders -= 1
            self._progress.set()

    async def flush(self) -> None:
        self._advance()  # A signal handler may have come before `add` could ask for this.
        while self._orders or self._added_bytes > self._settled_bytes:
            self._progress.clear()
            await self._progress.wait()

    async def aclose(self) -> None:
        self._is_closed = True
        await self.flush()
        await self._sender.aclose()

    def _advance(self) -> None:
        with self._lock:
            drafts, self._inbox = self._inbox, []
            self._is_turn_due = False
        for draft in drafts:
            name = home_of(draft.topic)
            (self._homes.get(name) or self._open_home(name)).backlog.add(draft)
        for name, home in list(self._homes.items()):
            while home.requests < _REQUESTS_PER_HOME and (
                batch := home.backlog.take(monotonic(), *home.route.request_limit())
            ):
                self._send(home, batch)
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

    def _send(self, home: _Home, batch: Batch) -> None:
        home.requests += 1
        drafts = [one for _, some in batch for one in some]
        request = self.loop.create_task(self._sender.send(home.route, drafts))
        self._requests.add(request)
        request.add_done_callback(partial(self._answered, home, batch))

    def _answered(self, home: _Home, batch: Batch, request: asyncio.Task[Reply]) -> None:
        """A program that ends cancels every task, so only callbacks and timers carry events on."""
        self._requests.discard(request)
        try:
            reply = request.result()
        except BaseException as error:
            reply = Reply.failed("unreachable", f"the request was broken off: {error!r}")
        hold = home.backlog.settle(batch, reply, monotonic())
        # A wait for some topics holds up no others. One for the whole request also keeps its slot.
        keeps_slot = reply.whole is not None
        if not keeps_slot:
            home.requests -= 1
        self._wait_out(home, hold, keeps_slot=keeps_slot)
        self._advance()

    def _wait_out(self, home: _Home, hold: Hold, *, keeps_slot: bool) -> None:
        def resume() -> None:
            self._wait_out(home, home.backlog.resume(hold, monotonic()), keeps_slot=keeps_slot)

        if hold.queues:
            self._later(hold.wait, resume)
        elif keeps_slot:
            home.requests -= 1

    def _later(self, wait: float, step: Callable[[], None]) -> None:
        def take_step() -> None:
            step()
            self._advance()

        self.loop.call_later(wait, take_step)

    def _settled(self, draft: Draft, result: Receipt | LanternError) -> None:
        self._settled_bytes += draft.cost
        if draft.outcome.done():
            return  # Whoever waited for it was cancelled.
        try:
            if isinstance(result, Receipt):
                draft.outcome.set_result(result)
            else:
                draft.outcome.set_exception(result)
        except BaseException:  # A future catches all but such as `SystemExit` itself.
            logger.exception("a future's callback tried to end the sending thread")
