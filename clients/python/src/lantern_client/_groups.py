"""Events that are waited for together. A future for each costs as much as publishing it."""

import threading
from collections.abc import Iterable, Iterator

from ._dispatcher import Settings
from ._drafts import Draft
from ._errors import LanternError
from ._values import Receipt

_GROUPS_IN_MEMORY_LIMIT = 8
"""A group leaves most of the publisher's room to other threads."""


class Group:
    def __init__(self) -> None:
        self.drafts: list[Draft] = []
        self.cost = 0
        self._results: dict[int, Receipt | LanternError] = {}
        self._done = threading.Event()

    def settle(self, index: int, result: Receipt | LanternError) -> None:
        self._results[index] = result
        if len(self._results) == len(self.drafts):
            self._done.set()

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


def grouped(events: Iterable[tuple[str, object]], settings: Settings) -> Iterator[Group]:
    group = Group()
    for topic, data in events:
        draft = Draft(topic, data, {}, settings.timeout, _Place(group))
        group.drafts.append(draft)
        group.cost += draft.cost
        if group.cost * _GROUPS_IN_MEMORY_LIMIT >= settings.max_pending_bytes:
            yield group
            group = Group()
    if group.drafts:
        yield group
