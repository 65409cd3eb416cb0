"""Decides what is sent, retried and given up. It has no I/O."""

import random
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import repeat

from ._addresses import backoff
from ._drafts import Draft
from ._errors import LanternError, refusal_of
from ._replies import ADDRESS_ERRORS, PASSING_ERRORS, TIMEOUT, Failure, Reply
from ._route import RetryBudget
from ._values import Receipt

_BATCH_MAX_EVENTS = 1_000
_OVERLOADED_WAIT_S = 1
_BUDGET_WAIT_S = 0.25
_STRAIN_ERRORS = {"overloaded", "outcome_unknown"}
"""These may come from too much load, which a retry adds to."""


@dataclass(slots=True, eq=False)
class Queue:
    topic: str
    waiting: deque[Draft] = field(default_factory=deque)
    max_events: int = _BATCH_MAX_EVENTS
    """The largest request that it may join. Halving it finds the one event behind a refusal."""
    failures: int = 0
    last_failure: Failure | None = None


Batch = list[tuple[Queue, list[Draft]]]
"""A request: from each of some topics, its oldest events."""


@dataclass(frozen=True)
class Hold:
    """Topics that must wait, and how many events their retry takes from the budget."""

    queues: list[Queue]
    cost: int
    wait: float


class Backlog:
    """The unacknowledged events of one home.

    Order rests on one rule: a topic is in at most one request at a time, and that request holds its
    oldest events. One that went unanswered is harmless once its events are stored, and is waited
    out if they are given up.
    """

    def __init__(
        self,
        budget: RetryBudget,
        settled: Callable[[Draft, Receipt | LanternError], None],
        later: Callable[[float, Callable[[], None]], None],
    ) -> None:
        self._budget = budget
        self._settled = settled
        self._later = later
        self._queues: dict[str, Queue] = {}
        self._ready: OrderedDict[Queue, None] = OrderedDict()
        """Neither in a request nor waiting to retry one, in the order of their turns."""

    def __bool__(self) -> bool:
        return bool(self._queues)

    def add(self, draft: Draft) -> None:
        queue = self._queues.get(draft.topic)
        if queue is None:
            queue = self._queues[draft.topic] = Queue(draft.topic)
            self._ready[queue] = None
        queue.waiting.append(draft)

    def take(self, now: float, max_events: float, room_bytes: float) -> Batch:
        """The next request, which is empty if no topic is ready."""
        batch: Batch = []
        count = 0
        while self._ready:
            queue = next(iter(self._ready))
            if self._expire(queue, now, 0):
                continue
            max_events = min(max_events, queue.max_events)
            drafts = []
            while queue.waiting and count < max_events:
                size = len(queue.waiting[0].content) + 1
                if count > 0 and size > room_bytes:
                    break
                room_bytes -= size
                count += 1
                drafts.append(queue.waiting.popleft())
            if not drafts:
                break
            del self._ready[queue]
            batch.append((queue, drafts))
        return batch

    def settle(self, batch: Batch, reply: Reply, now: float) -> Hold:
        """Settles what the reply decides, and puts the rest back. Topics not held are released."""
        results = repeat(reply.whole) if reply.whole else iter(reply.each)
        total = sum(len(drafts) for _, drafts in batch)
        held, cost, failures, is_overloaded = [], 0, 0, False
        for queue, drafts in batch:
            failure, unsettled = self._settle_topic(queue, drafts, results)
            if failure and failure["error"] in PASSING_ERRORS:
                held.append(queue)
                cost += unsettled if failure["error"] in _STRAIN_ERRORS else 0
                is_overloaded |= failure["error"] == "overloaded"
                failures = max(failures, queue.failures)
                queue.last_failure = failure
                queue.failures += 1
                continue
            suspects = total if reply.whole else unsettled
            queue.last_failure, queue.failures = None, 0
            queue.max_events = (suspects + 1) // 2 if failure else _BATCH_MAX_EVENTS
            if failure and (suspects == 1 or failure["error"] in ADDRESS_ERRORS):
                self._give_up(queue, failure, now)
            else:
                self._release(queue)
        # A crowd that was refused together must not return together after `Retry-After`.
        if is_overloaded:
            wait = (reply.retry_after or _OVERLOADED_WAIT_S) + backoff(failures, 0.5, 4)
        else:
            wait = reply.retry_after + backoff(failures, 0.05, 2)
        return self._hold(held, cost, wait, now)

    def resume(self, hold: Hold, now: float) -> Hold:
        """Releases topics whose wait is over, if the budget allows. Returns those that wait on."""
        if not self._budget.try_take(hold.cost, now):
            wait = _BUDGET_WAIT_S * random.uniform(0.5, 1.5)
            return self._hold(hold.queues, hold.cost, wait, now)
        for queue in hold.queues:
            self._release(queue)
        return Hold([], 0, 0)

    def _settle_topic(
        self, queue: Queue, drafts: list[Draft], results: Iterator[Receipt | Failure]
    ) -> tuple[Failure | None, int]:
        failure, unsettled = None, []
        for draft, result in zip(drafts, results, strict=False):
            if isinstance(result, Receipt):
                self._settled(draft, result)
                continue
            unsettled.append(draft)
            if failure is None or result["error"] in PASSING_ERRORS:
                failure = result
        self._budget.stored(len(drafts) - len(unsettled), were_retried=queue.failures > 0)
        queue.waiting.extendleft(reversed(unsettled))
        return failure, len(unsettled)

    def _hold(self, queues: list[Queue], cost: int, wait: float, now: float) -> Hold:
        return Hold([queue for queue in queues if not self._expire(queue, now, wait)], cost, wait)

    def _release(self, queue: Queue) -> None:
        if queue.waiting:
            self._ready[queue] = None
        else:
            del self._queues[queue.topic]

    def _expire(self, queue: Queue, now: float, wait: float) -> bool:
        """No attempt starts after the deadline, when the home might have forgotten the key."""
        is_late = queue.waiting[0].time_left(now) <= wait
        if is_late:
            self._give_up(queue, queue.last_failure or TIMEOUT, now)
        return is_late

    def _give_up(self, queue: Queue, failure: Failure, now: float) -> None:
        first = queue.waiting[0]
        if first.in_doubt and first.time_left(now) <= 0:
            # Once its key may have expired, the event that has used its number may be itself.
            failure = {**failure, "head": None}
        self._ready.pop(queue, None)
        # Nothing need wait for an event that can land only in its own place.
        until = max((one.lands_by for one in queue.waiting if not one.has_one_place), default=0)
        if until > now:
            self._later(until - now, lambda: self._fail(queue, failure))
        else:
            self._fail(queue, failure)

    def _fail(self, queue: Queue, failure: Failure) -> None:
        """The events behind a failed one fail too, or they would be stored after a hole."""
        del self._queues[queue.topic]
        refusal = refusal_of(queue.topic, failure)
        first = queue.waiting[0]
        # Keys are looked up first, so a used number is another event's, and no attempt can get it.
        if refusal.code == "wrong_seq" and (refusal.head or 0) >= (first.seq or 0):
            first.in_doubt = False
        for draft in queue.waiting:
            error = refusal
            if draft.in_doubt:
                error = LanternError("outcome_unknown", f"it may or may not be stored; {refusal}")
            elif draft is not first:
                error = LanternError("aborted", f"an earlier event failed with {refusal}")
            self._settled(draft, error)
