"""The Python side of bench.ts. Prints a name, seconds and CPU seconds for each timing."""

import asyncio
import json
import sys
import time
from collections import Counter, deque
from contextlib import contextmanager

from lantern_client import AsyncPublisher, Lantern, Publisher
from websockets.asyncio.client import connect

ADDRESS, PREFIX = sys.argv[1:3]
COUNT, WINDOW, ROUNDS = map(int, sys.argv[3:6])
TEXT = sys.argv[6]
DATA = json.loads(TEXT)


@contextmanager
def timed(name):
    start, cpu = time.perf_counter(), time.process_time()
    yield
    print(name, time.perf_counter() - start, time.process_time() - cpu, sep=",")


def workload(prefix):
    """Each event's topic and number, and each topic's last number."""
    heads, events = Counter(), []
    for n in range(COUNT):
        topic = f"{prefix}/{int(201 ** (n * 0.6180339887 % 1))}"
        heads[topic] += 1
        events.append((topic, heads[topic]))
    return events, heads


def submitted(publisher, events):
    """Gives each event's future and number, once a window of later ones has been submitted."""
    pending = deque()
    for topic, seq in events:
        pending.append((publisher.submit(topic, DATA), seq))
        if len(pending) == WINDOW:
            yield pending.popleft()
    yield from pending


async def replay(lantern, topic, head):
    async for event in lantern.subscribe(topic, cursor="0"):
        assert event.json == TEXT
        if event.seq == head:
            break


async def replay_bare(heads):
    """The floor for a subscriber: the same socket and `json.loads`, with no library."""
    async with connect(f"{ADDRESS.replace('http', 'ws')}/v1/ws") as socket:
        for topic in heads:
            await socket.send(json.dumps({"type": "subscribe", "topic": topic, "cursor": "0"}))
        left = COUNT
        while left:
            left -= json.loads(await socket.recv())["type"] == "event"


async def play(prefix):
    events, heads = workload(f"{prefix}-blocking")
    with timed("Python blocking submit"), Publisher(ADDRESS) as publisher:
        for future, seq in submitted(publisher, events):
            assert future.result().seq == seq
    events, heads = workload(f"{prefix}-all")
    with timed("Python publish_all"), Publisher(ADDRESS) as publisher:
        receipts = publisher.publish_all((topic, DATA) for topic, _ in events)
        assert all(one.seq == seq for one, (_, seq) in zip(receipts, events, strict=True))
    events, heads = workload(prefix)
    with timed("Python async publisher"):
        async with AsyncPublisher(ADDRESS) as publisher:
            for future, seq in submitted(publisher, events):
                assert (await future).seq == seq
    with timed("Python bare socket"):
        await replay_bare(heads)
    with timed("Python subscriber"):
        async with Lantern(ADDRESS) as lantern:
            await asyncio.gather(*(replay(lantern, *entry) for entry in heads.items()))


for number in range(ROUNDS):
    asyncio.run(play(f"{PREFIX}-{number}"))
