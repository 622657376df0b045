"""A program with batches and scans, which runs in an enclave. Its argument is the package's
folder."""

import asyncio
import json
import os
import sys
from typing import Any

sys.path.append(sys.argv[1])
import tallyguard
import tallyguard.aio


def say(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def fail(error: tallyguard.Error) -> None:
    say(ok=False, error=error.code, in_doubt=error.in_doubt, message=str(error))
    if error.fatal:
        os._exit(error.exit_code)


def short(value: bytes) -> str:
    value = value.decode()
    return value[:12] if value == value[:12] * int(value[8:12], 16) else "garbled"


async def main() -> None:
    try:
        volume = await tallyguard.aio.Volume.open()
    except tallyguard.Error as error:
        say(ok=False, error=error.code, message=str(error))
        os._exit(error.exit_code)
    say(ok=True, counter=volume.epoch, pid=os.getpid())
    loop, reader, queue = (
        asyncio.get_running_loop(),
        asyncio.StreamReader(limit=1 << 24),
        asyncio.Queue(),
    )
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)

    async def answer() -> None:
        while True:
            call = await queue.get()
            if isinstance(call, tallyguard.Error):
                fail(call)
                queue.task_done()
                continue
            try:
                got = await call
            except tallyguard.Error as error:
                fail(error)
            else:
                if isinstance(got, tuple):
                    say(
                        ok=True,
                        rows=[[int(key[8:15]), short(value)] for key, value in got[0].items()],
                        cut=bool(got[1]),
                    )
                else:
                    say(ok=True, counter=got)
            queue.task_done()

    async def watch() -> None:
        error = await volume.wait_ended()
        await queue.join()
        os._exit(error.exit_code)

    others = [asyncio.create_task(it()) for it in (answer, watch)]
    while line := await reader.readline():
        request = json.loads(line)
        pairs = [(key, tag and tag * int(tag[8:], 16)) for key, tag in request.get("pairs", ())]

        def body(tx: Any, pairs: list[tuple[str, str | None]] = pairs) -> None:
            for key, value in pairs:
                tx.put(key, value) if value else tx.delete(key)

        try:
            if request["op"] == "scan":
                call = volume.scan_page(start=request["from"], end=request["to"], limit=1000)
            elif request["op"] == "transact":
                call = volume.transact(body)
            else:
                body(batch := tallyguard.Batch())
                call = volume.apply(batch)
        except tallyguard.Error as error:
            call = error
        queue.put_nowait(call)
    await queue.join()
    for task in others:
        task.cancel()
    os._exit(0)


asyncio.run(main())
