"""What the conformance suite cannot see, since only Python has it."""

import asyncio
import json
import os
import pickle
import time
import tracemalloc
from contextlib import AsyncExitStack, asynccontextmanager, suppress

import jwt
import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from lantern_client import (
    AsyncPublisher,
    IncompleteError,
    Lantern,
    LanternError,
    Publisher,
    make_token,
)
from websockets import ConnectionClosed
from websockets.asyncio.server import serve

SECRET = "s" * 32


@asynccontextmanager
async def replica(event_bytes=1000, answer=None, **options):
    """Serves `a/N` with N events, and refuses every token. Gives a client and a log."""
    requests = asyncio.Queue()

    async def answer_as_usual(socket, request):
        topic = request.get("topic")
        if request["type"] == "auth":
            await socket.close(4401, "the token has expired")
        elif request["type"] == "unsubscribe":
            requests.put_nowait(topic)
            await socket.send(json.dumps({"type": "unsubscribed", "topic": topic}))
        elif request["type"] == "subscribe":
            start, head = int(request.get("cursor", "0").removeprefix("e-")), int(topic[2:])
            place = {"topic": topic, "epoch": "e", "seq": start, "head": head}
            await socket.send(json.dumps({"type": "subscribed", **place}))
            for seq in range(start + 1, head + 1):
                event = {"type": "event", "topic": topic, "seq": seq, "data": "x" * event_bytes}
                await socket.send(json.dumps(event))

    async def handle(socket):
        with suppress(ConnectionClosed):
            async for text in socket:
                await (answer or answer_as_usual)(socket, json.loads(text))

    async with asyncio.timeout(120), serve(handle, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with Lantern(url, **options) as lantern:
            yield lantern, requests


def in_loop(test):
    return lambda: asyncio.run(test())


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_and_its_parent_both_publish(home):
    with Publisher(home.url) as publisher:
        publisher.publish("a/b", "before")
        if (child := os.fork()) == 0:
            try:
                publisher.publish("a/b", "child")
                publisher.close()
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        publisher.publish("a/b", "after")
    assert home.stored == ["before", "child", "after"]


def test_closing_waits_for_submitted_events_and_refuses_more(home):
    with Publisher(home.url) as publisher:
        futures = [publisher.submit("a/b", n) for n in range(3_000)]
    assert [future.result(0).seq for future in futures] == list(range(1, 3_001))
    with pytest.raises(LanternError, match="closed"):
        publisher.submit("a/b", 0)
    publisher.close()


def test_publish_all_takes_more_than_the_memory_limit(home):
    with Publisher(home.url, max_pending_bytes=50_000) as publisher:
        receipts = publisher.publish_all(("a/b", n) for n in range(500))
    assert [receipt.seq - 1 for receipt in receipts] == home.stored == list(range(500))


@pytest.mark.parametrize("bad", [object(), "refused"])
def test_publish_all_says_how_far_it_came_and_leaves_no_hole(home, bad):
    events = (("a/b", bad if n == 100 else n) for n in range(500))
    publisher = Publisher(home.url, max_pending_bytes=50_000)
    with publisher, pytest.raises(IncompleteError) as stop:
        publisher.publish_all(events)
    stored = [one.seq - 1 for one in stop.value.results if not isinstance(one, LanternError)]
    assert stored == home.stored == list(range(len(stored)))
    assert 0 < len(stored) <= 100


def test_a_cancelled_publish_leaves_no_hole(home):
    async def run():
        async with AsyncPublisher(home.url) as publisher:
            publisher.submit("a/b", 1).cancel()
            await publisher.publish("a/b", "\ud83d")

    asyncio.run(run())
    assert home.stored == [1, "\ud83d"]


@pytest.mark.parametrize(
    ("data", "options"), [(float("nan"), {}), ({1, 2}, {}), (b"{}", {}), (1, {"kye": "k"})]
)
def test_a_bad_argument_raises_at_once(home, data, options):
    with Publisher(home.url) as publisher, pytest.raises((TypeError, ValueError)):
        publisher.submit("a/b", data, **options)
    assert home.stored == []


@in_loop
async def test_a_subscription_that_is_not_read_holds_up_no_other():
    async with replica() as (lantern, left), lantern.subscribe("a/3000", cursor="0") as unread:
        async with lantern.subscribe("a/1", cursor="0") as other:
            assert (await anext(other)).seq == 1
        assert await left.get() == "a/3000"
        assert [(await anext(unread)).seq for _ in range(3_000)] == list(range(1, 3_001))
        assert (unread.cursor, unread.caught_up) == ("e-3000", True)


@in_loop
async def test_leaving_the_loop_ends_the_subscription():
    async with replica() as (lantern, left), lantern.subscribe("a/0"):
        events = lantern.subscribe("a/5", cursor="0")
        async for event in events:
            if event.seq == 2:
                break
        assert (await left.get(), events.cursor) == ("a/5", "e-2")


@in_loop
async def test_closing_the_client_ends_its_loops():
    async with replica() as (lantern, _):
        async for _ in lantern.subscribe("a/1", cursor="0"):
            await lantern.aclose()
        with pytest.raises(LanternError, match="closed"):
            await anext(lantern.subscribe("a/1"))


@in_loop
async def test_a_fixed_token_that_is_refused_ends_the_loop():
    async with replica(token=make_token(SECRET)) as (lantern, _):
        with pytest.raises(LanternError, match="unauthorized: the token has expired"):
            await anext(lantern.subscribe("a/1"))


def test_an_error_can_cross_processes():
    error = pickle.loads(pickle.dumps(LanternError("wrong_seq", "no", head=4)))
    assert (error.code, error.head) == ("wrong_seq", 4)


@pytest.mark.parametrize("ending", ["", "\n", "\r\n"])
def test_a_lone_pattern_is_not_taken_apart(ending):
    token = make_token(SECRET + ending, subscribe="a/*", limits={"topics": 2}, ttl=600)
    claims = jwt.decode(token, SECRET, ["HS256"])
    assert claims["lantern"] == {"subscribe": ["a/*"], "limits": {"topics": 2}}
    assert claims["exp"] - 600 == claims["iat"] <= time.time()


def test_a_private_key_signs():
    key = ec.generate_private_key(ec.SECP256R1())
    form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    pem = key.private_bytes(*form, serialization.NoEncryption())
    token = make_token(pem, sub="u42", algorithm="ES256")
    assert jwt.decode(token, key.public_key(), ["ES256"])["sub"] == "u42"


@in_loop
async def test_a_backlog_that_deflates_well_is_inflated_only_as_it_is_taken():
    async with replica(event_bytes=250_000) as (lantern, _):
        tracemalloc.start()
        try:
            async for event in lantern.subscribe("a/200", cursor="0"):
                if event.seq == 200:
                    break
            _, most_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert most_bytes < 8_000_000


@in_loop
async def test_a_feed_gets_past_a_gap_though_every_wait_for_it_is_cancelled():
    async def answer(socket, request):
        place = {"topic": request.get("topic"), "epoch": "e", "seq": 1, "head": 1}
        kind = {"subscribe": "subscribed", "unsubscribe": "unsubscribed"}.get(request["type"])
        if request.get("cursor") == "old-1":
            await socket.send(json.dumps({"type": "reset", "reason": "expired", **place}))
        elif kind:
            await socket.send(json.dumps({"type": kind, **place}))

    async with replica(answer=answer) as (lantern, _):
        feed, item = lantern.feed("a/*", cursor=",".join(["old-1"] * 8), resets=True), None
        while not item:
            with suppress(TimeoutError):
                async with asyncio.timeout(0):
                    item = await anext(feed)
            await asyncio.sleep(0.001)
    assert (item.topic, item.cursor) == ("a/*", ",".join(["e-1"] * 8))


def test_the_waits_for_slow_loops_do_not_add_up(monkeypatch):
    monkeypatch.setattr("lantern_client._session._HOLD_UP_OTHERS_S", 2)
    monkeypatch.setattr("lantern_client._stream._BUFFER_BYTES", 2_000)

    async def read_behind_slow_loops():
        async with replica() as (lantern, _), AsyncExitStack() as slow:
            for head in range(3, 103):
                await slow.enter_async_context(lantern.subscribe(f"a/{head}", cursor="0"))
            assert (await anext(lantern.subscribe("a/1", cursor="0"))).seq == 1

    asyncio.run(read_behind_slow_loops())


@in_loop
async def test_a_slow_feed_keeps_the_replay_that_was_accepted():
    asked = []

    async def answer(socket, request):
        if request["type"] != "subscribe":
            return
        asked.append(topic := request["topic"])
        place = {"topic": topic, "epoch": "e", "seq": 0, "head": 20}
        await socket.send(json.dumps({"type": "subscribed", **place}))
        for seq in range(1, 21 if topic == "a/*/0" else 0):
            shown = {"topic": "a/b", "seq": seq, "time": "2027-01-08T10:02:00.000Z"}
            text = json.dumps({**shown, "data": "x" * 100_000}, separators=(",", ":"))
            await socket.send(f'{{"type":"event","topic":"{topic}","seq":{seq},"data":{text}}}')

    cursor = ",".join(["e-0"] * 8)
    async with replica(answer=answer) as (lantern, _), lantern.feed("a/*", cursor=cursor) as feed:
        seqs = [(await anext(feed)).seq]
        await asyncio.sleep(1)
        seqs += [(await anext(feed)).seq for _ in range(19)]
    assert (seqs, len(asked)) == (list(range(1, 21)), 8)
