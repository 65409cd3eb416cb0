"""Python as it is really run. A test that could hang runs in a process of its own."""

import asyncio
import json
import subprocess
import sys
from contextlib import AsyncExitStack, asynccontextmanager, suppress

import pytest
from lantern_client import Lantern, Publisher
from websockets import ConnectionClosed
from websockets.asyncio.server import serve

TOKEN = "e30.e30.c2ln"


def known_bug(name):
    return pytest.mark.xfail(strict=False, reason=f"known bug {name}")


def run(home, program):
    subprocess.run([sys.executable, "-c", program, home.url], timeout=10, check=True)


@asynccontextmanager
async def replica(*, hangs_up=False):
    """Has one event. A socket that replays it is told `lagging`, and any other `live`."""

    async def handle(socket):
        with suppress(ConnectionClosed):
            async for text in socket:
                request = json.loads(text)
                if request["type"] == "unsubscribe":
                    await socket.send(json.dumps({**request, "type": "unsubscribed"}))
                if request["type"] != "subscribe":
                    continue
                replays = "cursor" in request
                topic = request["topic"]
                place = {"topic": topic, "epoch": "e", "seq": 0 if replays else 1, "head": 1}
                state = {"home": "a", "state": "lagging" if replays else "live", "lag_ms": 0}
                frames = [{"type": "subscribed", **place}]
                if topic == "a/b":
                    frames.append({"type": "status", **state})
                if replays:
                    frames.append({"type": "event", "topic": "a/b", "seq": 1, "data": 1})
                for frame in frames:
                    await socket.send(json.dumps(frame))
                if hangs_up:
                    server.close()

    async with serve(handle, "127.0.0.1", 0) as server, asyncio.timeout(5):
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


def test_a_program_ends_though_a_background_task_is_publishing(home):
    program = """
import asyncio, sys
from lantern_client import AsyncPublisher

async def main():
    is_sending = asyncio.Event()

    async def token():
        is_sending.set()
        await asyncio.sleep(0.5)
        return "e30.e30.c2ln"

    async def report():
        async with AsyncPublisher(sys.argv[1], token=token, timeout=2) as publisher:
            await publisher.publish("a/b", 1)

    task = asyncio.create_task(report())
    await is_sending.wait()

asyncio.run(main())
"""
    run(home, program)


def test_a_signal_handler_may_close_a_publisher_in_the_middle_of_submit(home):
    program = """
import signal, sys
from lantern_client import Publisher

publisher = Publisher(sys.argv[1], timeout=2)
publisher.publish("a/b", 1)
signal.signal(signal.SIGTERM, lambda *_: (publisher.close(), sys.exit(0)))

def interrupt(frame, event, _):
    if frame.f_code.co_name == "call_soon_threadsafe":
        sys.setprofile(None)
        signal.raise_signal(signal.SIGTERM)

sys.setprofile(interrupt)
publisher.submit("a/b", 2)
sys.exit("the signal was never raised")
"""
    run(home, program)


def test_a_callback_that_exits_stops_no_later_event(home):
    program = """
import sys, threading
from lantern_client import Publisher

has_callback = threading.Event()
token = lambda: has_callback.wait() and "e30.e30.c2ln"
with Publisher(sys.argv[1], token=token, timeout=2) as publisher:
    first = publisher.submit("a/b", "refused")
    first.add_done_callback(lambda _: sys.exit(1))
    has_callback.set()
    first.exception()
    publisher.submit("a/c", "later")
"""
    run(home, program)
    assert home.stored == ["later"]


def test_a_child_that_is_forked_during_the_first_publish_can_publish(home):
    program = """
import os, signal, sys, threading, time
from lantern_client import Publisher

may_fork = threading.Event()

def slow_import(frame, event, _):
    if frame.f_code.co_name == "<module>" and "sniffio" in frame.f_code.co_filename:
        sys.setprofile(None)
        may_fork.set()
        time.sleep(1)

publisher = Publisher(sys.argv[1], timeout=3)
threading.setprofile(slow_import)
publisher.submit("a/b", "parent").add_done_callback(lambda _: may_fork.set())
may_fork.wait()
threading.setprofile(None)
if os.fork() == 0:
    signal.alarm(6)
    try:
        publisher.publish("a/b", "child")
    except Exception as error:
        print(error, flush=True)
    os._exit(0)
os.wait()
publisher.close()
"""
    run(home, program)
    assert sorted(home.stored) == ["child", "parent"]


def test_publish_all_stores_what_a_slow_generator_gives(home):
    program = """
import sys, time
from lantern_client import Publisher

def rows():
    yield "a/b", 1
    time.sleep(3)
    yield "a/b", 2

with Publisher(sys.argv[1], timeout=2) as publisher:
    publisher.publish_all(rows())
"""
    run(home, program)
    assert home.stored == [1, 2]


def test_two_publishers_work_under_gevent(home):
    program = """
from gevent import monkey
monkey.patch_all()
import sys
from lantern_client import Publisher

with Publisher(sys.argv[1], timeout=2) as first, Publisher(sys.argv[1], timeout=2) as second:
    first.publish("a/b", 1)
    second.publish("a/b", 2)
"""
    run(home, program)
    assert home.stored == [1, 2]


@pytest.mark.parametrize("preload", ["", "import lantern_client"])
def test_no_other_greenlet_finds_itself_in_a_publishers_loop(home, preload):
    """Django refuses queries there. Logging makes each loop give way in the middle of a turn."""
    program = """
from gevent import monkey
monkey.patch_all()
import asyncio, gevent, logging, sys
from lantern_client import Publisher

logging.basicConfig(level=logging.DEBUG, handlers=[logging.NullHandler()])

def publish():
    with Publisher(sys.argv[1], token=lambda: "e30.e30.c2ln") as publisher:
        for _ in range(5):
            publisher.publish("a/b", 1)

publishers = [gevent.spawn(publish) for _ in range(3)]
while not all(one.ready() for one in publishers):
    assert asyncio._get_running_loop() is None
    gevent.sleep(0)
gevent.joinall(publishers, raise_error=True)
"""
    run(home, preload + program)
    assert home.stored == [1] * 15


def test_a_record_is_logged_where_all_threads_see_the_loop_as_under_eventlet(home):
    program = """
from gevent import monkey
monkey.patch_all()
import logging, sys
from lantern_client import Publisher

del sys.modules["gevent.monkey"]
logging.basicConfig(level=logging.INFO)
with Publisher(sys.argv[1]) as publisher:
    publisher.publish("a/b", 1)
"""
    run(home, program)
    assert home.stored == [1]


@pytest.mark.parametrize(
    "place",
    ["_exchange", pytest.param("take", marks=known_bug("gevent-signal-kills-the-sender"))],
)
def test_a_signal_that_lands_in_the_sending_greenlet_ends_the_program(home, place):
    program = f"""
from gevent import monkey
monkey.patch_all()
import signal, sys
from lantern_client import Publisher

def interrupt(frame, event, _):
    if event == "return" and frame.f_code.co_name == "{place}":
        sys.setprofile(None)
        signal.raise_signal(signal.SIGTERM)

signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
with Publisher(sys.argv[1]) as publisher:
    sys.setprofile(interrupt)
    publisher.publish("a/b", 1)
sys.exit("the signal was lost")
"""
    run(home, program)
    assert set(home.stored) == {1}


@pytest.mark.skipif(sys.version_info < (3, 12), reason="eager tasks came with Python 3.12")
def test_a_subscription_connects_on_a_loop_with_eager_tasks():
    async def play():
        async with replica() as url:
            asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
            async with Lantern(url) as lantern:
                async for event in lantern.subscribe("a/b", cursor="0"):
                    return event.seq

    assert asyncio.run(play()) == 1


@pytest.mark.parametrize("other_readers", [0, 2])
def test_the_status_is_live_again_once_a_replaying_reader_has_left(other_readers):
    async def play():
        states = asyncio.Queue()
        async with (
            replica() as url,
            Lantern(url, on_status=lambda status: states.put_nowait(status.state)) as lantern,
            lantern.subscribe("a/b"),
            AsyncExitStack() as others,
        ):
            heard = [await states.get()]
            for _ in range(other_readers):  # The second keeps the second socket open.
                await others.enter_async_context(lantern.subscribe("c/d"))
            async with lantern.subscribe("a/b", cursor="0"):
                heard.append(await states.get())
            with suppress(TimeoutError):
                heard.append(await asyncio.wait_for(states.get(), 1))
            return heard

    assert asyncio.run(play()) == ["live", "lagging", "live"]


def test_a_signal_handler_may_publish_in_the_middle_of_submit(home):
    program = """
import signal, sys
from lantern_client import Publisher

def interrupt(frame, event, _):
    if frame.f_code.co_name == "call_soon_threadsafe":
        sys.setprofile(None)
        signal.raise_signal(signal.SIGTERM)

with Publisher(sys.argv[1], timeout=2) as publisher:
    publisher.publish("a/b", 1)
    signal.signal(signal.SIGTERM, lambda *_: publisher.publish("a/b", 3))
    sys.setprofile(interrupt)
    publisher.submit("a/b", 2)
    publisher.submit("a/b", 4)
"""
    run(home, program)
    assert home.stored == [1, 2, 3, 4]


def test_a_token_fetch_that_the_application_cancels_is_made_again():
    fetches = []

    async def token():
        fetches.append(asyncio.create_task(asyncio.sleep(0, TOKEN)))
        if len(fetches) == 1:
            fetches[0].cancel()
        return await fetches[-1]

    async def play():
        async with replica() as url, Lantern(url, token=token) as lantern:
            return (await anext(lantern.subscribe("a/b", cursor="0"))).seq

    assert asyncio.run(play()) == 1


def test_a_replay_is_over_at_its_last_event_though_the_socket_has_since_closed():
    async def play():
        states = asyncio.Queue()
        async with (
            replica(hangs_up=True) as url,
            Lantern(url, on_status=lambda status: states.put_nowait(status.state)) as lantern,
            lantern.subscribe("a/b", cursor="0") as events,
        ):
            while await states.get() != "cut_off":
                pass
            await anext(events)
            return events.caught_up

    assert asyncio.run(play())


def test_a_watch_from_past_the_head_gets_the_newest_value():
    async def handle(socket):
        async for text in socket:
            if json.loads(text)["type"] == "watch":
                place = {"topic": "a/b", "epoch": "e", "seq": 1, "head": 1}
                await socket.send(json.dumps({"type": "watching", **place}))
                await socket.send(json.dumps({"type": "value", **place, "data": 7}))

    async def play():
        async with serve(handle, "127.0.0.1", 0) as server, asyncio.timeout(5):
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            async with Lantern(url) as lantern:
                return (await anext(lantern.watch("a/b", cursor="e-9"))).data

    assert asyncio.run(play()) == 7


def test_a_pause_does_not_lose_a_replay_whose_events_have_since_expired():
    async def handle(socket):
        has_expired = False
        async for text in socket:
            request = json.loads(text)
            place = {"topic": request.get("topic"), "epoch": "e", "seq": 0, "head": 20}
            frames = [{"type": f"{request['type']}d", **place}]
            if request["type"] == "subscribe" and request["topic"] == "a/b":
                event = {"type": "event", **place, "data": "x" * 100_000}
                held = int(request["cursor"].removeprefix("e-"))
                frames[0]["seq"] = held
                frames += [{**event, "seq": seq} for seq in range(held + 1, 21)]
                if has_expired and not request.get("resumes"):
                    frames = [{"type": "reset", **place, "seq": 20, "reason": "expired"}]
                has_expired = True
            for frame in frames:
                await socket.send(json.dumps(frame))

    async def play():
        async with serve(handle, "127.0.0.1", 0) as server, asyncio.timeout(10):
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            async with (
                Lantern(url) as lantern,
                lantern.subscribe("a/quiet"),
                lantern.subscribe("a/b", cursor="0") as events,
            ):
                await asyncio.sleep(1)
                return [(await anext(events)).seq for _ in range(20)]

    assert asyncio.run(play()) == list(range(1, 21))


def test_a_submit_that_is_interrupted_stops_no_later_one(home):
    program = """
import contextlib, sys
from lantern_client import Publisher

def interrupt(frame, event, _):
    if frame.f_code.co_name == "call_soon_threadsafe":
        raise KeyboardInterrupt

publisher = Publisher(sys.argv[1], timeout=2)
publisher.publish("a/b", 1)
sys.setprofile(interrupt)
with contextlib.suppress(KeyboardInterrupt):
    publisher.submit("a/b", 2)
    sys.exit("it was never interrupted")
publisher.submit("a/b", 3).result()
"""
    run(home, program)
    assert home.stored[-1] == 3


def test_a_signal_handler_may_close_a_publisher_in_the_middle_of_logging(home):
    program = """
import logging, signal, sys
from lantern_client import Publisher

class Interrupted(logging.Handler):
    def emit(self, record):
        if record.name == "root":
            publisher.submit("a/b", 1)
            signal.raise_signal(signal.SIGTERM)

logging.basicConfig(level=logging.INFO, handlers=[Interrupted()])
publisher = Publisher(sys.argv[1], timeout=2)
signal.signal(signal.SIGTERM, lambda *_: publisher.close())
logging.info("working")
"""
    run(home, program)
    assert home.stored == [1]


def test_a_signal_handler_may_close_a_publisher_in_the_middle_of_reading_a_future(home):
    program = """
import signal, sys, threading
from lantern_client import Publisher

def interrupt(frame, event, _):
    if event == "return" and frame.f_code.co_name == "__enter__":
        sys.setprofile(None)
        is_reading.set()
        signal.raise_signal(signal.SIGTERM)

is_reading = threading.Event()
publisher = Publisher(sys.argv[1], token=lambda: is_reading.wait() and "e30.e30.c2ln")
signal.signal(signal.SIGTERM, lambda *_: publisher.close())
future = publisher.submit("a/b", 1)
sys.setprofile(interrupt)
assert future.result().seq == 1
"""
    run(home, program)


def test_what_is_logged_while_sending_reaches_the_log_once(home, caplog):
    with caplog.at_level("INFO"), Publisher(home.url) as publisher:
        publisher.publish("a/b", 1)
    assert [record.name for record in caplog.records] == ["httpx"]
