"""The publisher's rules that would take a scripted server too long."""

import time
from threading import RLock
from types import SimpleNamespace

from lantern_client import _groups
from lantern_client._backlog import Backlog
from lantern_client._drafts import Draft
from lantern_client._replies import Reply
from lantern_client._route import Route


def backlog_of(count, data=0):
    route, codes = Route("a", ["http://127.0.0.1"]), []
    backlog = Backlog(route.budget, lambda _, error: codes.append(error.code), None)
    for n in range(count):
        backlog.add(Draft(f"a/{n}", data, {}, 240, None))
    return backlog, route, codes


def refused(backlog, route, code, now):
    return backlog.settle(backlog.take(now, *route.request_limit()), Reply.failed(code, ""), now)


def test_retries_of_an_overload_keep_to_the_budget():
    backlog, route, _ = backlog_of(1_000)
    now = time.monotonic()
    for _ in range(4):
        assert not backlog.resume(refused(backlog, route, "overloaded", now), now).queues
    hold = refused(backlog, route, "overloaded", now)
    assert backlog.resume(hold, now + 1.9).queues
    assert not backlog.resume(hold, now + 2.1).queues


def test_a_timeout_cuts_the_next_request_to_an_eighth():
    backlog, route, _ = backlog_of(100, "x" * 10_000)
    route.timed_out(1_000_000)
    assert len(backlog.take(time.monotonic(), *route.request_limit())) == 12
    assert route.timeout(250_000) == 16
    route.answered(125_000, took=0.1)
    assert len(backlog.take(time.monotonic(), *route.request_limit())) == 88


def test_an_event_in_doubt_is_not_repeated_after_the_machine_has_slept(monkeypatch):
    backlog, route, codes = backlog_of(0)
    drafts = [Draft(topic, 0, {}, 240, None) for topic in ("a/doubtful", "a/unsent")]
    drafts[0].in_doubt = True
    for draft in drafts:
        backlog.add(draft)
    later = time.time() + 600
    monkeypatch.setattr(time, "time", lambda: later)
    batch = backlog.take(time.monotonic(), *route.request_limit())
    assert ([queue.topic for queue, _ in batch], codes) == (["a/unsent"], ["outcome_unknown"])


def test_each_group_of_publish_all_fits_its_timeout_under_a_tight_limit(monkeypatch):
    now, seconds_each = [0], 1  # A token's limit allows no larger event than this.
    monkeypatch.setattr(_groups, "monotonic", lambda: now[0])
    settings = SimpleNamespace(timeout=60, max_pending_bytes=32 << 20)
    groups = _groups.grouped((("a/b", n) for n in range(1_000)), settings, RLock())
    upcoming = next(groups)
    while group := upcoming:
        upcoming = next(groups, None)
        assert len(group.drafts) * seconds_each < settings.timeout
        now[0] += len(group.drafts) * seconds_each
