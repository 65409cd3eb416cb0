"""Drives the Python library by the protocol in ../README.md. Give `blocking` to use `Publisher`."""

import asyncio
import json
import sys
from dataclasses import fields
from datetime import UTC, datetime
from pathlib import Path

import lantern_client as lc

IS_BLOCKING = "blocking" in sys.argv
clients = {}
subscriptions = {}


def report(command, kind, **members):
    print(
        json.dumps({**members, "id": command["id"], "type": kind}, default=datetime.isoformat),
        flush=True,
    )


def report_item(command, kind, item):
    left_out = {"data", "json"} if command.get("omit_json") else {"data"}
    names = {field.name for field in fields(item)} - left_out
    report(command, kind, **{name: getattr(item, name) for name in names})


def report_error(command, kind, error):
    report(command, kind, **pick(vars(error), "code", "message", "head", "regions", "limit"))


def pick(members, *names):
    return {name: members[name] for name in names if name in members}


async def do_open(command):
    shared = pick(command, "addresses", "homes", "token")
    if "token_file" in command:
        shared["token"] = Path(command["token_file"]).read_text
    lantern = lc.Lantern(**shared, on_error=lambda error: report_error(command, "trouble", error))
    publisher = (lc.Publisher if IS_BLOCKING else lc.AsyncPublisher)(
        **shared,
        **pick(command, "max_pending_bytes"),
        timeout=command.get("timeout_ms", 60_000) / 1000,
    )
    clients[command["id"]] = lantern, publisher


async def do_subscribe(command):
    lantern, _ = clients[command["client"]]
    options = pick(command, "topic", "cursor", "last")
    frames = lantern.subscribe(**options, resets="ignore_resets" not in command)
    subscriptions[command["id"]] = frames
    async for frame in frames:
        if frame.seq == 1 and "stall_ms" in command:
            await asyncio.sleep(command["stall_ms"] / 1000)
        report_item(command, "event" if isinstance(frame, lc.Event) else "reset", frame)


async def do_feed(command):
    lantern, _ = clients[command["client"]]
    frames = lantern.feed(command["topic"], **pick(command, "cursor"), resets=True)
    subscriptions[command["id"]] = frames
    async with frames:
        if "cursor" not in command:
            report(command, "start", cursor=frames.cursor)
        async for frame in frames:
            report_item(command, "event" if isinstance(frame, lc.Event) else "reset", frame)


async def do_watch(command):
    lantern, _ = clients[command["client"]]
    frames = subscriptions[command["id"]] = lantern.watch(**pick(command, "topic", "every_ms"))
    async for frame in frames:
        report_item(command, "value" if isinstance(frame, lc.Event) else "no_value", frame)


async def do_publish(command):
    _, publisher = clients[command["client"]]
    options = pick(command, "topic", "key", "seq", "writer", "keep")
    if "json" in command:
        receipt = asyncio.wrap_future(publisher.submit(data=lc.Json(command["json"]), **options))
    elif IS_BLOCKING:
        receipt = asyncio.to_thread(publisher.reset, **options)
    else:
        receipt = publisher.reset(**options)
    report_item(command, "receipt", await receipt)


async def call(command, name, **options):
    method = getattr(clients[command["client"]][1], name)
    await (asyncio.to_thread(method, **options) if IS_BLOCKING else method(**options))
    report(command, "done")


async def do_revoke(command):
    before = datetime.fromtimestamp(command["before"], UTC) if "before" in command else None
    await call(command, "revoke", **pick(command, "sub", "jti"), before=before)


async def do_sign(command):
    token = lc.make_token(command["secret"], **pick(command, "sub", "subscribe", "publish"))
    report(command, "token", token=token)


async def do_close(command):
    if command["of"] in subscriptions:
        subscriptions[command["of"]].close()
    elif command["of"] in clients:
        await clients[command["of"]][0].aclose()
    report(command, "closed")


async def obey(command):
    try:
        await globals()[f"do_{command['do']}"](command)
    except lc.LanternError as error:
        report_error(command, "error", error)
    except (ValueError, TypeError):
        report(command, "error", code="invalid")


async def main():
    lines = asyncio.StreamReader(limit=1 << 24)
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    tasks = set()
    async for line in lines:
        tasks.add(task := asyncio.create_task(obey(json.loads(line))))
        task.add_done_callback(tasks.discard)


asyncio.run(main())
