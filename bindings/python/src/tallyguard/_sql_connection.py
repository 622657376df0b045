"""Connections whose `executemany` of a list waits for the mesh once, and not for each row."""

import sqlite3
from collections.abc import Iterable
from functools import partial
from operator import length_hint
from typing import Any

from ._sqlite import cause, is_withholding, withhold


class Cursor(sqlite3.Cursor):
    def executemany(self, sql: str, parameters: Iterable[Any], /) -> "Cursor":
        run = partial(super().executemany, sql, parameters)
        # No code of the program's may run while nothing is confirmed, not even a generator.
        is_batch = type(parameters) in (list, tuple) and length_hint(parameters) > 1
        if not is_batch or is_withholding() or getattr(self.connection, "calls_program", True):
            return run()
        return withhold(run)


class Connection(sqlite3.Connection):
    calls_program = False
    """Whether a statement could pass values to a function or a collation of the program's."""

    def cursor(self, factory: Any = Cursor) -> Any:
        return super().cursor(factory)

    def executemany(self, sql: str, parameters: Iterable[Any], /) -> sqlite3.Cursor:
        cursor: sqlite3.Cursor = self.cursor()
        return cursor.executemany(sql, parameters)

    def create_function(self, *arguments: Any, **options: Any) -> None:
        self.calls_program = True
        super().create_function(*arguments, **options)

    def create_aggregate(self, *arguments: Any, **options: Any) -> None:
        self.calls_program = True
        super().create_aggregate(*arguments, **options)

    def create_window_function(self, *arguments: Any) -> None:
        self.calls_program = True
        super().create_window_function(*arguments)

    def create_collation(self, *arguments: Any) -> None:
        self.calls_program = True
        super().create_collation(*arguments)

    def set_trace_callback(self, *arguments: Any, **options: Any) -> None:
        super().set_trace_callback(*arguments, **options)
        self._show_replacement()

    def set_progress_handler(self, *arguments: Any, **options: Any) -> None:
        super().set_progress_handler(*arguments, **options)
        self._show_replacement()

    def _show_replacement(self) -> None:
        """Lets the VFS notice through its other callback, before that is replaced too."""
        try:
            self.execute("SELECT 1").close()
        except sqlite3.Error as refusal:
            cause(refusal)
