"""A connection that confirms each of its calls itself, before SQLite sees them."""

import sqlite3
from collections.abc import Callable
from typing import Any


def wrapped(confirm: Callable[[], object]) -> type[sqlite3.Connection]:
    def confirmed(method: Callable[..., Any]) -> Callable[..., Any]:
        def call(*arguments: Any, **options: Any) -> Any:
            confirm()
            return method(*arguments, **options)

        return call

    class Cursor(sqlite3.Cursor):
        execute = confirmed(sqlite3.Cursor.execute)
        executemany = confirmed(sqlite3.Cursor.executemany)
        executescript = confirmed(sqlite3.Cursor.executescript)

    class Connection(sqlite3.Connection):
        execute = confirmed(sqlite3.Connection.execute)
        executemany = confirmed(sqlite3.Connection.executemany)
        executescript = confirmed(sqlite3.Connection.executescript)
        blobopen = confirmed(sqlite3.Connection.blobopen)
        backup = confirmed(sqlite3.Connection.backup)
        serialize = confirmed(sqlite3.Connection.serialize)

        def cursor(self, factory: Any = Cursor) -> Any:
            return super().cursor(factory)

    return Connection
