"""The run's clock, record, settings and processes."""

import asyncio
import contextlib
import fcntl
import itertools
import os
import random
import re
import struct
import subprocess
import sys
import time
import traceback
from asyncio import sleep
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from fleet.rules import Event

MIB = 1 << 20
FREEZE, THAW, SHUTDOWN, NO_FLUSH = 0xC0045877, 0xC0045878, 0x8004587D, 2
BEGAN, setting, serial = time.monotonic(), os.environ.get, itertools.count(1)


def now() -> float:
    return round(time.monotonic() - BEGAN, 6)


record = {"launches": [], "events": [], "volumes": {}}
machines, volumes, tasks, rng = {}, [], set(), random.Random()
held = set()  # What the present faults have hold of, so that no two undo each other.
SCALE, RATE, HUGE = (float(setting(*it)) for it in [("SCALE", 1), ("RATE", 1), ("HUGE", 0.3)])


def binary() -> Path:
    return Path(record["binary"])


class Stuck(Exception):
    pass


def say(*words: object) -> None:
    print(f"{now():7.2f}", *words, file=sys.stderr, flush=True)


def spawn(coroutine: Awaitable[Any]) -> asyncio.Future[Any]:
    def ended(task: asyncio.Future[Any]) -> None:
        tasks.discard(task)
        if not task.cancelled() and task.exception():
            record["failed"] = True
            traceback.print_exception(task.exception())

    tasks.add(task := asyncio.ensure_future(coroutine))
    task.add_done_callback(ended)
    return task


@contextlib.contextmanager
def span(what: str, **fields: object) -> Iterator[Event]:
    record["events"].append(event := {"what": what, "from": now(), **fields})
    try:
        yield event
    finally:
        event["to"] = now()


def measure(rule: str, kind: str, of: str, value: float, limit: float) -> None:
    record["events"].append(
        {
            "what": "measure",
            "at": now(),
            "rule": rule,
            "kind": kind,
            "of": f"{kind} of {of}",
            "value": round(value, 1),
            "limit": limit,
        }
    )
    if value > limit and rule not in setting("KNOWN", "").split(","):
        say("OVER", kind, of, round(value, 1), limit)


async def execute(
    *args: object, check: tuple[int, ...] | None = (0,), env: dict[str, str] | None = None
) -> tuple[int, str]:
    process = await asyncio.create_subprocess_exec(
        *map(str, args),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=env,
    )
    said = (await process.communicate())[0].decode(errors="replace")
    if check and process.returncode not in check:
        raise Stuck(f"{' '.join(map(str, args))[:300]} exited {process.returncode}: {said[-900:]}")
    return process.returncode, said


def sh(line: str, **how: Any) -> Awaitable[tuple[int, str]]:
    return execute("sh", "-ec", line, **how)


def tg(*args: object, **how: Any) -> Awaitable[tuple[int, str]]:
    return execute(
        binary(),
        *args,
        env={
            "PATH": setting("PATH"),
            "TALLYGUARD_MESH": "mesh",
            "TALLYGUARD_SIGNING_KEY": "signing.key",
        },
        **how,
    )


def control(path: str, request: int, value: int = 0) -> None:
    file = os.open(path, os.O_RDONLY)
    try:
        fcntl.ioctl(file, request, struct.pack("I", value))
    finally:
        os.close(file)


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def listing(folder: Path | str) -> list[Path]:
    """A folder that has gone, or whose disk has failed, is empty."""
    try:
        return list(Path(folder).iterdir())
    except OSError:
        return []


def family(pids: Iterable[int]) -> list[int]:
    members = list(pids)
    for pid in members:
        for task in listing(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                members += map(int, (task / "children").read_text().split())
    return members


def enclave_of(process: asyncio.subprocess.Process | None) -> list[int]:
    """A service or `run` holds a handle on its enclave."""
    for info in (
        listing(f"/proc/{process.pid}/fdinfo") if process and process.returncode is None else ()
    ):
        with contextlib.suppress(OSError):
            if pid := re.search(r"^Pid:\s+(\d+)", info.read_text(), re.M):
                return [int(pid[1])]
    return []


def usage(pid: int) -> tuple[float, int]:
    with contextlib.suppress(OSError, TypeError):
        return int(
            re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]
        ) / 1024, len(listing(f"/proc/{pid}/fd"))
    return 0, 0


async def until(condition: Callable[[], Any], timeout: float, pause: float = 0.05) -> Any:
    deadline = now() + timeout
    while not (result := condition()) and now() < deadline:
        await sleep(pause)
    return result
