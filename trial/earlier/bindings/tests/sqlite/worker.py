"""Makes each call that it is sent. The calls and the answers are described in test_steps.py."""

import sqlite3
import sys
from typing import Any

import tallyguard


def run(db: Any, sql: str) -> list[object]:
    cursor = db.execute(sql)
    values = [value for row in cursor for value in row]
    return [*values, cursor.rowcount] if sql[0] in "IUD" else values


class Worker:
    def __init__(self, volume: tallyguard.Volume) -> None:
        self.db, self.other = (volume.connect("db", isolation_level=None) for _ in "12")
        self.db.create_function("spy", 1, self.spy)
        self.spied = 0
        self.image = b""

    def spy(self, value: str) -> str:
        self.spied += 1
        return value

    def call(self, name: str, rest: str) -> list[object]:
        match name:
            case "sql" | "other":
                return run(self.db if name == "sql" else self.other, rest)
            case "transact":
                return tallyguard.transact(self.db, lambda tx: run(tx, rest))
            case "read-blob":
                return [self.db.read_blob("keys", "seed", int(rest), 0, 3).decode()]
            case "serialize":
                self.image = self.db.serialize(name=rest)
                return [int(b"two" in self.image)]
            case "script":
                self.db.executescript(rest)
            case "stage":
                self.db.stage(rest)
            case "many":
                self.db.executemany(rest, [[1], [2], [3]])
            case "write-blob":
                self.db.write_blob("keys", "seed", int(rest), 0, b"new")
            case _:
                self.db.restore(self.image)
        return []

    def answer(self, name: str, rest: str) -> str:
        self.spied = 0
        try:
            text = " ".join(map(str, ["ok", *self.call(name, rest)]))
        except (sqlite3.Error, tallyguard.Error) as error:
            cause = tallyguard.cause(error) or error
            text = f"error {cause}"
            if isinstance(cause, tallyguard.Error):
                effect = "rolled_back" if cause.rolled_back else "untouched"
                text = f"{cause.code} {'in_doubt' if cause.in_doubt else effect}"
        return f"{self.spied} {text}"


worker = Worker(tallyguard.Volume.open())
print("ready", flush=True)
for line in sys.stdin:
    name, _, rest = line.strip().partition(" ")
    print(worker.answer(name, rest), flush=True)
