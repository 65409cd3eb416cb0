"""A client works for as long as its process runs, after the main thread has returned too."""

import json
import subprocess
import sys
import threading

import pytest
from websockets.sync.server import serve

PROGRAM = """
import atexit, sys, threading

def make():
    from lantern_client import Publisher
    return Publisher([sys.argv[1]], token={token}, timeout=20)

def submit(publisher):
    for number in range(10):
        publisher.submit("a/b", number)

def finish(publisher):
    submit(publisher)
    publisher.close()

def after_main(work):
    threading.Thread(target=lambda: (threading.main_thread().join(), work())).start()

is_exiting = threading.Event()

def fetch():
    from lantern_client import make_token
    is_exiting.wait()
    return make_token("s" * 32, publish=["*"])
"""

ENDINGS = {
    "closed at exit": """
publisher = make()
atexit.register(publisher.close)
atexit.register(is_exiting.set)
submit(publisher)
""",
    "used by a thread that outlives main": """
publisher = make()
is_exiting.set()
after_main(lambda: finish(publisher))
""",
    "imported by a thread that outlives main": """
is_exiting.set()
after_main(lambda: finish(make()))
""",
}


def run(url, token, ending):
    command = [sys.executable, "-c", PROGRAM.format(token=token) + ending, url]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize(("host", "token"), [("127.0.0.1", "fetch"), ("localhost", "None")])
def test_events_are_stored_after_main_has_returned(home, ending, host, token):
    ended = run(home.url.replace("127.0.0.1", host), token, ENDINGS[ending])
    assert (home.stored, ended.stderr) == (list(range(10)), "")


@pytest.mark.parametrize(("host", "token"), [("127.0.0.1", "fetch"), ("localhost", "None")])
def test_a_first_event_at_exit_is_stored_though_no_thread_can_start(home, host, token):
    """Python 3.12 refuses threads there by itself."""
    ending = """
def refuse(_):
    raise RuntimeError("can't create new thread at interpreter shutdown")

def last_words():
    threading.Thread.start = refuse
    submit(publisher)
    assert publisher.submit("a/b", 10).result().seq == 11
    publisher.publish("a/b", 11)
    publisher.close()

publisher = make()
is_exiting.set()
atexit.register(last_words)
"""
    ended = run(home.url.replace("127.0.0.1", host), token, ending)
    assert (home.stored, ended.stderr) == (list(range(12)), "")


def test_an_async_publisher_works_after_main_has_returned(home):
    ending = """
import asyncio
from lantern_client import AsyncPublisher

async def publish():
    async with AsyncPublisher(sys.argv[1], token=fetch, timeout=3) as publisher:
        await publisher.publish("a/b", 1)

is_exiting.set()
after_main(lambda: asyncio.run(publish()))
"""
    run(home.url, "None", ending)
    assert home.stored == [1]


ASYNC_ENDINGS = {
    "on a thread": "after_main(lambda: asyncio.run(work()))",
    "on a loop that was already running": """
async def later():
    while threading.main_thread().is_alive():
        await asyncio.sleep(0.01)
    await work()

threading.Thread(target=asyncio.run, args=[later()]).start()
""",
    "in an executor's last call": """
from concurrent.futures import ThreadPoolExecutor

def last_call():
    try:
        while True:
            ThreadPoolExecutor().submit(int).result()
    except RuntimeError:
        asyncio.run(work())

ThreadPoolExecutor().submit(last_call).add_done_callback(lambda call: call.result())
""",
    "at exit, where no thread can start": """
def refuse(_):
    raise RuntimeError("can't create new thread at interpreter shutdown")

atexit.register(lambda: asyncio.run(work()))
atexit.register(setattr, threading.Thread, "start", refuse)
""",
}


@pytest.mark.parametrize("ending", ASYNC_ENDINGS)
def test_an_async_publisher_looks_up_its_host_after_main_has_returned(home, ending):
    work = """
import asyncio
from lantern_client import AsyncPublisher

async def work():
    async with AsyncPublisher(sys.argv[1], token=fetch, timeout=20) as publisher:
        await publisher.publish("a/b", 1)

is_exiting.set()
"""
    run(home.url.replace("127.0.0.1", "localhost"), "None", work + ASYNC_ENDINGS[ending])
    assert home.stored == [1]


def test_a_subscription_connects_after_main_has_returned():
    def replica(socket):
        for text in socket:
            if json.loads(text)["type"] == "auth":
                socket.send(json.dumps({"type": "authed"}))
            if json.loads(text)["type"] == "subscribe":
                place = {"topic": "a/b", "epoch": "e", "seq": 0, "head": 1}
                socket.send(json.dumps({"type": "subscribed", **place}))
                socket.send(json.dumps({"type": "event", "topic": "a/b", "seq": 1, "data": 7}))

    ending = """
import asyncio
from lantern_client import Lantern

async def read():
    async with asyncio.timeout(60), Lantern(sys.argv[1], token=fetch) as lantern:
        async for event in lantern.subscribe("a/b", cursor="0"):
            return event.data

is_exiting.set()
after_main(lambda: print(asyncio.run(read())))
"""
    with serve(replica, "127.0.0.1", 0) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        ended = run(f"http://localhost:{server.socket.getsockname()[1]}", "None", ending)
    assert ended.stdout == "7\n"
