"""Rows whose columns have names."""

from collections.abc import Iterator, Sequence
from typing import Any


class Row(Sequence[Any]):
    """Like `sqlite3.Row`, which takes only its own cursors. As a factory, that gives this."""

    __slots__ = ("_description", "_values")

    def __init__(self, cursor: Any, values: tuple[Any, ...], /) -> None:
        self._description: tuple[tuple[Any, ...], ...] = cursor.description or ()
        self._values = values

    def keys(self) -> list[str]:
        return [column[0] for column in self._description]

    def __getitem__(self, key: int | slice | str) -> Any:
        if isinstance(key, int | slice):
            return self._values[key]
        if not isinstance(key, str):
            raise IndexError("Index must be int or string")
        for column, value in zip(self._description, self._values, strict=True):
            # SQLite ignores the case of ASCII letters only.
            if column[0] == key or column[0].encode().lower() == key.encode().lower():
                return value
        raise IndexError("No item with that key")

    def __iter__(self) -> Iterator[Any]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Row):
            return NotImplemented
        return (self._description, self._values) == (other._description, other._values)

    def __hash__(self) -> int:
        return hash((self._description, self._values))
