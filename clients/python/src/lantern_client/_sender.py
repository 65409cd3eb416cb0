import asyncio
import ssl
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from time import monotonic

import httpx

from ._drafts import Draft
from ._errors import LanternError
from ._pace import BURST_S
from ._replies import ADDRESS_ERRORS, PASSING_ERRORS, TIMEOUT, Failure, Reply, read_reply
from ._route import TIMEOUT_S, Route
from ._tokens import Tokens
from ._values import Receipt
from ._windows import ASKS_THE_TIME, LANDS_AFTER_WINDOW_S, ArrivalWindows

_CONNECT_TIMEOUT_S = 3
_MEET_SERVERS_S = 2
"""After this, a balancer's other servers are met by ordinary retries."""
_SMALL_BODY_BYTES = 4_000
"""A larger body is not used to ask for the time."""
_SURVEY_S = 5
_SURVEY_REPEATS = 3
"""A balancer that picks at random repeats a server long before it has shown them all."""


class Sender:
    """Makes one attempt at a request. httpx never sends one twice by itself."""

    def __init__(self, tokens: Tokens, ssl_context: ssl.SSLContext | None) -> None:
        self._tokens = tokens
        self._windows: defaultdict[str, ArrivalWindows] = defaultdict(ArrivalWindows)
        self._http = httpx.AsyncClient(
            verify=ssl_context or True,
            timeout=httpx.Timeout(None, connect=_CONNECT_TIMEOUT_S),
            limits=httpx.Limits(max_connections=None),  # Each home has four at most.
            headers={"content-type": "application/json"},
        )

    async def aclose(self) -> None:
        await self._http.aclose()

    async def send(self, route: Route, drafts: list[Draft]) -> Reply:
        if standing := route.standing_refusal(monotonic()):
            return standing
        url, cost = route.addresses.current, route.cost(drafts)
        is_paced = cost <= BURST_S and not self._windows[url].has_met_several
        if is_paced and (wait := route.pace.wait(cost, monotonic())):
            await asyncio.sleep(wait)
        try:
            token = await self._tokens.get()
            reply = await self._post(route, url, token, drafts)
            if reply.code == "unauthorized" and self._tokens.renewable:
                self._tokens.refused(token)
                reply = await self._post(route, url, await self._tokens.get(), drafts)
        except LanternError as no_token:
            reply = Reply.failed(no_token.code, no_token.message)
        if reply.whole and reply.whole.get("limit") == "token":
            # The refusal of a request that alone is over the limit says nothing about other topics.
            if route.cost(drafts) > BURST_S:
                return Reply([reply.whole] * len(drafts), None, reply.retry_after)
            route.pace.refused(monotonic())
        if reply.code == "overloaded" and reply.retry_after:
            route.pause(reply, monotonic())
        if any(map(_moves_on, reply.failures)):
            route.addresses.failed(url)
        return reply

    async def call(self, url: str, body: object, judge: Callable[[object], Reply | None]) -> Reply:
        """One attempt at a request other than a publish."""
        try:
            token = await self._tokens.get()
            async with asyncio.timeout(TIMEOUT_S):
                response = await self._http.post(url, json=body, headers=_bearer(token))
        except LanternError as no_token:
            return Reply.failed(no_token.code, no_token.message)
        except (httpx.HTTPError, OSError) as error:
            return Reply.failed("unreachable", f"{url} did not answer: {error!r}")
        if response.status_code == httpx.codes.UNAUTHORIZED:
            self._tokens.refused(token)
        with suppress(ValueError):  # It is not JSON.
            if verdict := judge(response.json()):
                return verdict
        return read_reply(response, None)

    async def _post(self, route: Route, url: str, token: str | None, drafts: list[Draft]) -> Reply:
        """Sends again at once if the window is refused, and for each new server that this meets."""
        body = b"[%b]" % b",".join([draft.content for draft in drafts])
        route.token = token
        meets_until, is_first = monotonic() + _MEET_SERVERS_S, True
        while True:
            now, timeout = monotonic(), route.timeout(len(body))
            length = min(timeout, *(draft.arrives_within(now) for draft in drafts))
            if length <= 0:
                return Reply(whole=TIMEOUT)
            headers = _headers(token, self._windows[url].header(now, length))
            lands_by = now + length + LANDS_AFTER_WINDOW_S
            try:
                reply = await self._exchange(route, url, headers, body, len(drafts), timeout)
            except BaseException:
                _note_doubts(drafts, Reply.failed("outcome_unknown", "broken off"), lands_by)
                raise
            if not (reading := reply.clock):
                _note_doubts(drafts, reply, lands_by)
                return reply
            self._windows[url].correct(*reading, monotonic())
            is_new_server = reply.code == "bad_request"
            if is_new_server and len(body) > _SMALL_BODY_BYTES:
                await self._survey(route, url, token)
            if not is_first and not (is_new_server and monotonic() < meets_until):
                return Reply.failed("not_ready", "the request did not arrive within its window")
            is_first = False

    async def _survey(self, route: Route, url: str, token: str | None) -> None:
        """Meets an address's other servers, by requests that hold no event."""
        until, repeats = monotonic() + _SURVEY_S, 0
        while repeats < _SURVEY_REPEATS and monotonic() < until:
            headers = _headers(token, ASKS_THE_TIME)
            reading = (await self._exchange(route, url, headers, b"[]", 0, _SURVEY_S)).clock
            if not reading:
                return
            repeats = repeats + 1 if self._windows[url].correct(*reading, monotonic()) else 0

    async def _exchange(
        self, route: Route, url: str, headers: dict[str, str], body: bytes, count: int, limit: float
    ) -> Reply:
        start = monotonic()
        if seal := route.seal.to_show(start):
            headers["lantern-seal"] = seal
        try:
            async with asyncio.timeout(limit):
                response = await self._http.post(f"{url}/v1/publish", content=body, headers=headers)
        except (httpx.ConnectError, httpx.ConnectTimeout) as error:
            return Reply.failed("unreachable", f"cannot connect to {url}: {error!r}")
        except Exception as error:
            if isinstance(error, TimeoutError):
                route.timed_out(len(body))
            return Reply.failed("outcome_unknown", f"{url} did not answer: {error!r}")
        route.answered(len(body), monotonic() - start)
        if seal:
            route.seal.answered(seal, response.headers.get("lantern-seal", ""), monotonic())
        return read_reply(response, count)


def _headers(token: str | None, window: str) -> dict[str, str]:
    return {"lantern-window": window} | _bearer(token)


def _bearer(token: str | None) -> dict[str, str]:
    return {"authorization": f"Bearer {token}"} if token else {}


def _moves_on(failure: Failure) -> bool:
    """Each process counts a token's limit for itself, so moving on would multiply the limit."""
    return failure.get("limit") != "token" and failure["error"] in PASSING_ERRORS | ADDRESS_ERRORS


def _note_doubts(drafts: list[Draft], reply: Reply, lands_by: float) -> None:
    for index, draft in enumerate(drafts):
        result = reply.whole or reply.each[index]
        if not isinstance(result, Receipt) and result["error"] == "outcome_unknown":
            draft.in_doubt = True
            draft.lands_by = max(draft.lands_by, lands_by)
