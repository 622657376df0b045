"""Times calls from Python. The commands are described in workers.py."""

import asyncio
import itertools
import sqlite3
import sys
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from time import perf_counter_ns
from typing import Any

import tallyguard
import tallyguard.aio


def timed(call: Callable[[], object]) -> int:
    start = perf_counter_ns()
    call()
    return perf_counter_ns() - start


class Worker:
    def __init__(self) -> None:
        self.volume = tallyguard.Volume.open()
        self.db: Any = sqlite3.connect(":memory:")
        self.numbers = itertools.count(1)
        self.awaited = tallyguard.aio.Volume(self.volume)
        self.awaited_db: tallyguard.aio.Connection
        self.loop = asyncio.new_event_loop()

    def step(self, sql: str) -> None:
        self.db.execute(sql, [next(self.numbers)] if "?" in sql else []).fetchall()

    def rows(self, sql: str, count: int) -> Iterable[Any]:
        blobs = [[b"v" * (1 << 16)] * count] if "?2" in sql else []
        return zip(itertools.islice(self.numbers, count), *blobs, strict=True)

    def load(self, way: str, sql: str, rows: Iterable[Any]) -> None:
        def run_each(run: Callable[[str, Any], object]) -> None:
            for row in rows:
                run(sql, row)

        is_plain = isinstance(self.db, sqlite3.Connection)
        if way == "closure" and not is_plain:
            return tallyguard.transact(self.db, lambda tx: run_each(tx.execute))
        self.db.execute("BEGIN")
        if way == "load":
            self.db.executemany(sql, rows)
        else:
            run_each(self.db.stage if way == "stage" and not is_plain else self.db.execute)
        self.db.execute("COMMIT")

    def get(self, size: int) -> None:
        assert len(self.volume.get(b"key") or b"") == size

    async def await_get(self, size: int) -> None:
        assert len(await self.awaited.get(b"key") or b"") == size

    async def time_awaited(self, command: str, count: int, rest: str) -> list[int]:
        call: Callable[[], Awaitable[object]]
        match command:
            case "await-sql":
                call = partial(self.awaited_db.execute, rest)
            case "await-put":
                call = partial(self.awaited.put, b"key", b"v" * int(rest))
            case _:
                call = partial(self.await_get, int(rest))
        times = []
        for _ in range(count):
            start = perf_counter_ns()
            await call()
            times.append(perf_counter_ns() - start)
        return times

    def obey(self, command: str, count: int, rest: str) -> list[int]:
        call: Callable[[], object]
        match command:
            case "sealed" | "plain":
                self.db.close()
                connect = self.volume.connect if command == "sealed" else sqlite3.connect
                self.db = connect(rest, isolation_level=None, check_same_thread=False)
                self.awaited_db = tallyguard.aio.Connection(self.db)
                return []
            case "load" | "each" | "stage" | "closure":
                return [timed(partial(self.load, command, rest, self.rows(rest, count)))]
            case "await-put" | "await-get" | "await-sql":
                return self.loop.run_until_complete(self.time_awaited(command, count, rest))
            case "sql":
                call = partial(self.step, rest)
            case "put":
                call = partial(self.volume.put, b"key", b"v" * int(rest))
            case _:
                call = partial(self.get, int(rest))
        return [timed(call) for _ in range(count)]


worker = Worker()
for line in sys.stdin:
    command, count, rest = line.strip().split(" ", 2)
    print(*worker.obey(command, int(count), rest), flush=True)
