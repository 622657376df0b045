"""Many callers that share one volume, as README.md describes."""

import asyncio
import os
import sys
from collections.abc import Callable, Iterator
from functools import partial
from threading import Thread
from time import perf_counter_ns

import tallyguard
from tallyguard import Transaction, aio

ACCOUNTS = 4

Body = Callable[[Transaction], tuple[int, int]]
"""It returns the attempt's number, and the accounts' total."""


def number(value: bytes | None) -> int:
    return int.from_bytes((value or b"")[:8], "little", signed=True)


def say(line: str) -> None:
    os.write(1, f"{line}\n".encode())


class Work:
    def __init__(self, kind: str, ms: int, keys_or_budget: int, size: int) -> None:
        self.is_guess = kind == "guess"
        self.until = perf_counter_ns() + ms * 1_000_000
        self.keys_or_budget = keys_or_budget
        self.zeros = bytes(size)
        self.nanoseconds: list[int] = []

    def add(self, tx: Transaction, key: bytes, amount: int) -> int:
        value = tx.get(key) or self.zeros
        total = number(value) + amount
        tx.put(key, total.to_bytes(8, "little", signed=True) + value[8:])
        return total

    def count(self, random: int, tx: Transaction) -> tuple[int, int]:
        return self.add(tx, b"%d" % (random % self.keys_or_budget), 1), 0

    def guess(self, random: int, tx: Transaction) -> tuple[int, int]:
        may_guess = number(tx.get("spent")) < self.keys_or_budget
        attempt = self.add(tx, b"spent", 1) if may_guess else 0
        self.add(tx, b"%d" % (random % ACCOUNTS), -7)
        self.add(tx, b"%d" % (random // ACCOUNTS % ACCOUNTS), 7)
        return attempt, sum(number(tx.get(b"%d" % account)) for account in range(ACCOUNTS))

    def calls(self, caller: int) -> Iterator[tuple[Body, int]]:
        random, body = (caller + 1) * 7919, self.guess if self.is_guess else self.count
        while (started := perf_counter_ns()) < self.until:
            random = random * 48271 % 0x7FFFFFFF
            yield partial(body, random), started

    def finish(self, result: tuple[int, int], started: int) -> None:
        if self.is_guess:
            say(f"{result[0]} {result[1]}")
        else:
            self.nanoseconds.append(perf_counter_ns() - started)

    def fail(self, error: tallyguard.Error) -> None:
        say(error.code)
        if error.fatal:
            os._exit(error.exit_code)

    def on_a_thread(self, volume: tallyguard.Volume, caller: int) -> None:
        for body, started in self.calls(caller):
            try:
                self.finish(volume.transact(body), started)
            except tallyguard.Error as error:
                self.fail(error)

    async def in_a_task(self, volume: aio.Volume, caller: int) -> None:
        for body, started in self.calls(caller):
            try:
                self.finish(await volume.transact(body), started)
            except tallyguard.Error as error:
                self.fail(error)

    def on_threads(self, volume: tallyguard.Volume, callers: int) -> None:
        threads = [Thread(target=self.on_a_thread, args=(volume, it)) for it in range(callers)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    async def in_one_loop(self, volume: aio.Volume, callers: int) -> None:
        await asyncio.gather(*(self.in_a_task(volume, it) for it in range(callers)))


def main() -> None:
    volume = tallyguard.Volume.open()
    say(str(os.getpid()))
    for line in sys.stdin:
        style, kind, *numbers = line.split()
        callers, ms, keys_or_budget, size = map(int, numbers)
        work = Work(kind, ms, keys_or_budget, size)
        if style == "threads":
            work.on_threads(volume, callers)
        else:
            asyncio.run(work.in_one_loop(aio.Volume(volume), callers))
        print(sum(number(value) for _, value in volume.items()), *work.nanoseconds, flush=True)


main()
