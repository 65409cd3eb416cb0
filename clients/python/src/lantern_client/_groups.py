"""Events that are waited for together. A future for each costs as much as publishing it."""

from collections.abc import Iterable, Iterator
from threading import RLock
from time import monotonic

from ._dispatcher import Settings
from ._drafts import Draft, PublishOptions
from ._errors import LanternError
from ._latch import Latch
from ._values import Receipt

_GROUPS_IN_MEMORY_LIMIT = 8
"""A group leaves most of the publisher's room to other threads."""
_FIRST_GROUP_EVENTS = 16
"""Each may take a second of its token's limits, and the next group is twice as large."""
_GROUPS_PER_TIMEOUT = 8
"""A group's events share one deadline, so groups grow only while each is done long before it."""


class Group:
    def __init__(self, lock: "RLock") -> None:
        self.drafts: list[Draft] = []
        self.cost = 0
        self._results: dict[int, Receipt | LanternError] = {}
        self._done = Latch(lock)

    def add(self, topic: str, data: object, options: PublishOptions, timeout: float) -> None:
        self.drafts.append(Draft(topic, data, options, timeout, _Place(self)))
        self.cost += self.drafts[-1].cost

    def settle(self, index: int, result: Receipt | LanternError) -> None:
        self._results[index] = result
        if len(self._results) == len(self.drafts):
            self._done.open()

    def wait(self) -> list[Receipt | LanternError]:
        self._done.wait()
        results = [self._results[index] for index in range(len(self.drafts))]
        self.drafts.clear()  # They point back here, so only the collector could free them.
        return results


class _Place:
    __slots__ = ("_group", "_index")

    def __init__(self, group: Group) -> None:
        self._group, self._index = group, len(group.drafts)

    def done(self) -> bool:
        return False

    def set_result(self, result: Receipt | LanternError) -> None:
        self._group.settle(self._index, result)

    set_exception = set_result


def grouped(
    events: Iterable[tuple[str, object]], settings: Settings, lock: "RLock"
) -> Iterator[Group]:
    group, most_events, began = Group(lock), _FIRST_GROUP_EVENTS, monotonic()
    for topic, data in events:
        group.add(topic, data, {}, settings.timeout)
        is_large = group.cost * _GROUPS_IN_MEMORY_LIMIT >= settings.max_pending_bytes
        if is_large or len(group.drafts) >= most_events:
            count = len(group.drafts)
            yield group
            is_quick = (monotonic() - began) * _GROUPS_PER_TIMEOUT < settings.timeout
            most_events = 2 * count if is_quick else (count + 1) // 2
            group, began = Group(lock), monotonic()
    if group.drafts:
        yield group
