"""What a worker of test_steps.py must answer, by the standard `sqlite3` on a plain file."""

import sqlite3
from contextlib import closing
from pathlib import Path


class Plain:
    def __init__(self, file: Path) -> None:
        self.db, self.other = (sqlite3.connect(file, isolation_level=None) for _ in "12")
        self.spied: list[object] = []
        self.db.create_function("spy", 1, lambda value: self.spied.append(value) or value)
        self.image = b""

    def ask(self, line: str) -> str:
        name, _, rest = line.partition(" ")
        self.spied.clear()
        try:
            words = ["ok", *self.call(name, rest)]
        except sqlite3.Error as error:
            words = ["error", error]
        return " ".join(map(str, [len(self.spied), *words]))

    def call(self, name: str, rest: str) -> list[object]:
        match name:
            case "sql" | "other" | "transact":
                cursor = (self.other if name == "other" else self.db).execute(rest)
                values = [value for row in cursor for value in row]
                return [*values, cursor.rowcount] if rest[0] in "IUD" else values
            case "read-blob":
                with self.db.blobopen("keys", "seed", int(rest), readonly=True) as blob:
                    return [blob.read(3).decode()]
            case "serialize":
                self.image = self.db.serialize(name=rest)
                return [int(b"two" in self.image)]
            case "script":
                self.db.executescript(rest)
            case "stage":
                self.db.execute(rest)
            case "many":
                self.db.executemany(rest, [[1], [2], [3]])
            case "write-blob":
                with self.db.blobopen("keys", "seed", int(rest)) as blob:
                    blob.write(b"new")
            case "restore":
                with closing(sqlite3.connect(":memory:")) as copy:
                    copy.deserialize(self.image)
                    copy.backup(self.db)
            case _:
                raise ValueError(name)
        return []
