"""A blob as a file."""

import operator
import os
from sqlite3 import ProgrammingError
from typing import Self, SupportsIndex, overload

from ._native import Connection

Buffer = bytes | bytearray | memoryview


class Blob:
    """Like `sqlite3.Blob`, but it holds nothing open.

    One that is only for reading is a copy, so that its parts are from one state. Any other needs a
    transaction, and each read or write is a call of its connection.
    """

    def __init__(
        self, db: Connection, place: tuple[str, str, int], name: str, readonly: bool
    ) -> None:
        self._connection, self._place, self._name = db, place, name
        self._copy = db.read_blob(*place, name=name) if readonly else None
        self._length = (
            self._db._blob_length(*place, name=name) if self._copy is None else len(self._copy)
        )
        self._position, self._is_closed = 0, False

    @property
    def _db(self) -> Connection:
        if not self._connection.in_transaction:
            raise ProgrammingError("A blob that is open for writing needs a transaction.")
        return self._connection

    def __len__(self) -> int:
        if self._is_closed:
            raise ProgrammingError("Cannot operate on a closed blob.")
        return self._length

    def tell(self) -> int:
        len(self)
        return self._position

    def seek(self, offset: int, origin: int = os.SEEK_SET, /) -> None:
        starts = {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: len(self)}
        if origin not in starts:
            raise ValueError("'origin' should be os.SEEK_SET, os.SEEK_CUR, or os.SEEK_END")
        if not 0 <= starts[origin] + offset <= len(self):
            raise ValueError("offset out of blob range")
        self._position = starts[origin] + offset

    def read(self, length: int = -1, /) -> bytes:
        data = self[self._position : None if length < 0 else self._position + length]
        self._position += len(data)
        return data

    def write(self, data: Buffer, /) -> None:
        data = memoryview(data).tobytes()
        if self._position + len(data) > len(self):
            raise ValueError("data longer than blob length")
        self[self._position : self._position + len(data)] = data
        self._position += len(data)

    @overload
    def __getitem__(self, key: SupportsIndex) -> int: ...
    @overload
    def __getitem__(self, key: slice) -> bytes: ...
    def __getitem__(self, key: SupportsIndex | slice) -> int | bytes:
        span = self._span(key)
        if self._copy is not None:
            return self._copy[key]
        data = self._db.read_blob(*self._place, span.start, len(span), name=self._name)
        return data[:: key.step] if isinstance(key, slice) else data[0]

    def __setitem__(self, key: SupportsIndex | slice, value: int | Buffer) -> None:
        span = self._span(key)
        if self._copy is not None:
            raise ProgrammingError("Cannot write to a blob that was opened only for reading.")
        if not isinstance(key, slice):
            data = bytes([operator.index(value)])  # type: ignore[arg-type]
        elif key.step in (None, 1):
            data = memoryview(value).tobytes()  # type: ignore[arg-type]
        else:
            raise ValueError("a blob is written in one piece, with no step")
        if len(data) != len(span):
            raise IndexError("Blob slice assignment is wrong size")
        self._db.write_blob(*self._place, span.start, data, name=self._name)

    def _span(self, key: SupportsIndex | slice) -> range:
        """From the first byte that `key` names to the last."""
        whole = range(len(self))
        if not isinstance(key, slice):
            return range(at := whole[key], at + 1)
        part = whole[key]
        return range(min(part[0], part[-1]), max(part[0], part[-1]) + 1) if part else range(0)

    def close(self) -> None:
        self._is_closed = True

    def __enter__(self) -> Self:
        len(self)
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
