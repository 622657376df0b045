"""Times a large volume from Python. The commands are described in large.py."""

import asyncio
import os
import sqlite3
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from random import Random
from time import perf_counter_ns
from typing import Any

import tallyguard
import tallyguard.aio

STRIDE = 2_654_435_761
BATCH_BYTES = 1 << 20
THREADS = 8
TASKS = 256
PUT = "INSERT INTO t VALUES (?, ?, ?)"
GET = "SELECT v FROM t WHERE k = ?"
SCAN = "SELECT v FROM t WHERE k >= ? AND k < ?"

volume = tallyguard.Volume.open()
awaited = tallyguard.aio.Volume(volume)


def name(key: int) -> str:
    return f"{key:010}"


class Work:
    def __init__(self, place: str, count: int, length: int, until: int) -> None:
        self.place, self.count, self.length, self.until = place, count, length, until
        self.fillers = [chr(ord("a") + it) * (length - 10) for it in range(26)]

    def value(self, key: int) -> str:
        return f"{key:010}{self.fillers[key % 26]}"

    def check(self, key: int, value: str | bytes | None) -> bool:
        """Gives whether there is time left."""
        assert (value.decode() if isinstance(value, bytes) else value) == self.value(key)
        return perf_counter_ns() < self.until

    def uneven(self, seed: int) -> Iterator[int]:
        random = Random(seed).random
        while perf_counter_ns() < self.until:
            yield int(self.count ** random()) * STRIDE % self.count

    def batches(self, first: int) -> Iterator[list[tuple[int, int, str]]]:
        size = max(BATCH_BYTES // self.length, 1)
        for start in range(first, first + self.count, size):
            if perf_counter_ns() >= self.until:
                return
            yield [(k, k * STRIDE % self.count, self.value(k)) for k in range(start, start + size)]

    def connect(self, shares: int = 1) -> "closing[Any]":
        if self.place in ("keys", "sealed"):
            return closing(volume.connect("main.db"))
        db, kib = sqlite3.connect(self.place), (128 << 10) // shares
        db.executescript(f"PRAGMA synchronous = FULL; PRAGMA cache_size = -{kib}")
        return closing(db)

    def load(self, first: int) -> int:
        done = 0
        with self.connect() as db:
            for rows in self.batches(first):
                if self.place == "keys":
                    volume.apply(as_batch(rows))
                else:
                    db.executemany(PUT, rows)
                    db.commit()
                done += len(rows)
        return done

    def get(self, seed: int, shares: int = 1) -> int:
        done = 0
        with self.connect(shares) as db:
            for key in self.uneven(seed):
                is_sql = self.place != "keys"
                found = db.execute(GET, [key]).fetchone()[0] if is_sql else volume.get(name(key))
                self.check(key, found)
                done += 1
        return done

    def gets(self, seed: int) -> int:
        with ThreadPoolExecutor(THREADS) as pool:
            return sum(pool.map(self.get, range(seed, seed + THREADS), [THREADS] * THREADS))

    def scan(self, first: int) -> int:
        key = first
        with self.connect() as db:
            if self.place == "keys":
                rows = volume.items(start=name(first), end=name(self.count))
            else:
                rows = db.execute(SCAN, [first, self.count])
            for row in rows:
                key += 1
                if not self.check(key - 1, row[-1]):
                    return key - first
        assert key == self.count
        return key - first

    async def await_load(self, db: tallyguard.aio.Connection, first: int) -> int:
        done = 0
        for rows in self.batches(first):
            is_sql = self.place != "keys"
            await (db.executemany(PUT, rows) if is_sql else awaited.apply(as_batch(rows)))
            done += len(rows)
        return done

    async def await_get(self, db: tallyguard.aio.Connection, seed: int) -> int:
        done = 0
        for key in self.uneven(seed):
            if self.place == "keys":
                self.check(key, await awaited.get(name(key)))
            else:
                self.check(key, (await db.execute(GET, [key])).fetchone()[0])
            done += 1
        return done

    async def await_gets(self, db: tallyguard.aio.Connection, seed: int) -> int:
        tasks = min(TASKS, 32 * BATCH_BYTES // self.length)
        return sum(await asyncio.gather(*[self.await_get(db, seed + it) for it in range(tasks)]))

    async def await_scan(self, db: tallyguard.aio.Connection, first: int) -> int:
        key, keys = first, awaited.items(start=name(first), end=name(self.count))
        async for row in keys if self.place == "keys" else db.stream(SCAN, [first, self.count]):
            key += 1
            if not self.check(key - 1, row[-1]):
                return key - first
        assert key == self.count
        return key - first

    async def in_a_loop(self, command: str, number: int) -> int:
        async with await awaited.connect("main.db") as db:
            records: int = await getattr(self, command)(db, number)
            return records


def as_batch(rows: list[tuple[int, int, str]]) -> tallyguard.Batch:
    batch = tallyguard.Batch()
    for _, _, value in rows:
        batch.put(value[:10], value)
    return batch


print(os.getpid(), flush=True)
for line in sys.stdin:
    command, place, *numbers = line.split()
    count, length, ms, number = map(int, numbers)
    start = perf_counter_ns()
    work = Work(place, count, length, start + ms * 10**6)
    if command.startswith("await_"):
        records = asyncio.run(work.in_a_loop(command, number))
    else:
        records = getattr(work, command)(number)
    print(records, perf_counter_ns() - start, flush=True)
