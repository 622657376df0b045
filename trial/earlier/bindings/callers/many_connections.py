"""Many connections to one sealed database, as README.md describes."""

import os
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain
from time import perf_counter_ns

import tallyguard
from tallyguard.sql import Connection

SPEND = "INSERT INTO attempts SELECT NULL WHERE (SELECT last FROM spent) < ?"
MOVE = "UPDATE accounts SET balance = balance + ? WHERE rowid = 1 + ? % 4"
ADD = "UPDATE items SET n = n + 1 WHERE k = ?"


def say(line: str) -> None:
    os.write(1, f"{line}\n".encode())


class Work:
    def __init__(self, style: str, kind: str, ms: int, keys_or_budget: int) -> None:
        self.style, self.is_guess, self.keys_or_budget = style, kind == "guess", keys_or_budget
        self.until = perf_counter_ns() + ms * 1_000_000

    def body(self, random: int, db: Connection) -> tuple[int | None, int]:
        """Gives the attempt's number, and the accounts' total."""
        key = random % self.keys_or_budget
        if self.is_guess:
            spent = db.execute(SPEND, [self.keys_or_budget])
            if self.style == "stage":
                db.stage(MOVE, [-7, random])
                db.stage(MOVE, [7, random // 4])
            elif db.in_transaction:
                db.executemany(MOVE, [(-7, random), (7, random // 4)])
            (total,) = db.execute("SELECT sum(balance) FROM accounts").fetchone()
            return spent.lastrowid if spent.rowcount else 0, total
        if self.style in ("closure", "shared"):
            (seen,) = db.execute("SELECT n FROM items WHERE k = ?", [key]).fetchone()
            db.execute("UPDATE items SET n = ? WHERE k = ?", [seen + 1, key])
        elif self.style == "stage":
            db.stage(ADD, [key])
        else:
            db.execute(ADD, [key])
        return 0, 0

    def call(self, db: Connection, random: int) -> tuple[int | None, int]:
        if self.style in ("closure", "shared"):
            return tallyguard.transact(db, partial(self.body, random))
        if self.style == "statement":
            return self.body(random, db)
        with db:
            db.execute("BEGIN")
            return self.body(random, db)

    def repeat(self, db: Connection, caller: int) -> list[int]:
        """Gives the nanoseconds of each transaction."""
        random, times = (caller + 1) * 7919, []
        while (started := perf_counter_ns()) < self.until:
            random = random * 48271 % 0x7FFFFFFF
            try:
                attempt, total = self.call(db, random)
            except (sqlite3.Error, tallyguard.Error) as caught:
                self.fail(tallyguard.cause(caught) or caught)
                continue
            if self.is_guess:
                say(f"{attempt} {total}")
            else:
                times.append(perf_counter_ns() - started)
        return times

    def fail(self, error: Exception) -> None:
        if isinstance(error, tallyguard.Error):
            say(error.code)
            if error.fatal:
                os._exit(error.exit_code)
        elif "is locked" not in str(error):
            say(type(error).__name__)


def main() -> None:
    volume = tallyguard.Volume.open()
    connect = partial(volume.connect, "db", isolation_level=None, check_same_thread=False)
    connections = [connect() for _ in range(64)]
    connections[0].executescript(sys.argv[1])
    say(str(os.getpid()))
    for line in sys.stdin:
        style, kind, *numbers = line.split()
        callers, ms, keys_or_budget, _ = map(int, numbers)
        with ThreadPoolExecutor(callers) as pool:
            work = Work(style, kind, ms, keys_or_budget)
            used = connections[:1] * callers if style == "shared" else connections
            times = list(chain(*pool.map(work.repeat, used, range(callers))))
        (total,) = connections[0].execute("SELECT sum(n) FROM items").fetchone()
        print(total, *times, flush=True)


main()
