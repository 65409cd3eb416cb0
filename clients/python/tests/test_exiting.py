"""A publisher works for as long as its process runs, after the main thread has returned too."""

import subprocess
import sys

import pytest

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


@pytest.mark.xfail(strict=False, reason="known bug python-async-fails-once-main-has-returned")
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
