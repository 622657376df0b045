"""The key-value volume."""

from __future__ import annotations

from ctypes import POINTER, c_char_p, c_size_t, c_uint64, c_void_p
from typing import TYPE_CHECKING, Any, Self

from . import _sqlite
from ._errors import Conflict, Error
from ._library import (
    COUNTER,
    DATA,
    HANDLE,
    Bytes,
    Data,
    Pairs,
    Step,
    as_c_string,
    ending,
    function,
    sized,
)

if TYPE_CHECKING:
    import sqlite3

_PUT, _DELETE, _EXPECT, _EXPECT_ABSENT = 1, 2, 3, 4

_setting = function("tg_setting", c_char_p, POINTER(Bytes))
_open = function("tg_open", POINTER(HANDLE))
_epoch = function("tg_epoch", HANDLE, COUNTER)
_put = function("tg_put", HANDLE, *DATA, *DATA, COUNTER)
_delete = function("tg_delete", HANDLE, *DATA, COUNTER)
_get = function("tg_get", HANDLE, *DATA, POINTER(Bytes))
_scan = function("tg_scan", HANDLE, *DATA, POINTER(Pairs))
_batch = function("tg_batch", HANDLE, POINTER(Step), c_size_t, COUNTER, POINTER(c_size_t))
_attest = function("tg_attest", HANDLE, *DATA, POINTER(Bytes))
_prove = function("tg_prove", HANDLE, *DATA, POINTER(Bytes))
_wait_ended = function("tg_wait_ended", HANDLE)
_close = function("tg_close", HANDLE)
_destroy = function("tg_destroy", HANDLE)


def setting(name: str) -> str | None:
    """The value of `tallyguard run --set NAME=VALUE`, if the host gave one.

    A setting is not signed. Let it say where things are, such as a port, and never what to believe.
    """
    value = Bytes()
    _setting(as_c_string(name), value)
    return value.take().decode() if value.data else None


class Batch:
    """Writes and conditions for `Volume.apply`. Each step sees the writes of those before it."""

    def __init__(self) -> None:
        self._steps: list[Step] = []

    def put(self, key: Data, value: Data) -> Self:
        return self._add(_PUT, key, value)

    def delete(self, key: Data) -> Self:
        return self._add(_DELETE, key, b"")

    def expect(self, key: Data, value: Data | None) -> Self:
        """Requires that `key` holds exactly `value`, or is absent if that is None."""
        if value is None:
            return self._add(_EXPECT_ABSENT, key, b"")
        return self._add(_EXPECT, key, value)

    def _add(self, kind: int, key: Data, value: Data) -> Self:
        self._steps.append(Step(kind, *sized(key), *sized(value)))
        return self


class Volume:
    """A sorted key-value store in the enclave's memory, sealed on its host's disk."""

    def __init__(self, handle: c_void_p) -> None:
        """Use `Volume.open`."""
        self._handle = handle
        self._is_closed = False

    @classmethod
    def open(cls) -> Self:
        """Opens the volume that the manifest names, on exactly its latest acked state.

        This fences every older instance. Call it once, from the main thread, before anything
        reads standard input.
        """
        handle = HANDLE()
        _open(handle)
        return cls(handle)

    @property
    def epoch(self) -> int:
        """The counter at which this instance claimed the volume."""
        epoch = c_uint64()
        _epoch(self._handle, epoch)
        return epoch.value

    def put(self, key: Data, value: Data) -> int:
        """Stores a value, and returns the write's counter once it is acked."""
        counter = c_uint64()
        _put(self._handle, *sized(key), *sized(value), counter)
        return counter.value

    def delete(self, key: Data) -> int:
        """Removes a key if it is there, and returns the write's counter once it is acked."""
        counter = c_uint64()
        _delete(self._handle, *sized(key), counter)
        return counter.value

    def get(self, key: Data) -> bytes | None:
        """Reads a value, once the mesh has confirmed that this instance owns the volume."""
        value = Bytes()
        _get(self._handle, *sized(key), value)
        return value.take() if value.data else None

    def scan(self, prefix: Data = b"") -> dict[bytes, bytes]:
        """The keys that start with `prefix`, in byte order, as they were at one point."""
        pairs = Pairs()
        _scan(self._handle, *sized(prefix), pairs)
        return pairs.take()

    def apply(self, batch: Batch) -> int:
        """Applies the whole batch as one write and returns its counter, or raises `Conflict`."""
        steps = (Step * len(batch._steps))(*batch._steps)
        counter, failed = c_uint64(), c_size_t()
        try:
            _batch(self._handle, steps, len(steps), counter, failed)
        except Conflict as conflict:
            conflict.index = failed.value
            raise
        return counter.value

    def attest(self, challenge: Data) -> str:
        """A quote, as JSON, that this program owned the volume after it saw `challenge`."""
        text = Bytes()
        _attest(self._handle, *sized(challenge), text)
        return text.take().decode()

    def prove(self, challenge: Data) -> str:
        """Like `attest`, with the volume's counter, for evidence that will be kept."""
        text = Bytes()
        _prove(self._handle, *sized(challenge), text)
        return text.take().decode()

    def connect(self, database: str, **options: Any) -> sqlite3.Connection:
        """Opens a SQLite database in the volume. `options` are those of `sqlite3.connect`."""
        import sqlite3

        connection: sqlite3.Connection = sqlite3.connect(self.uri(database), uri=True, **options)
        return connection

    def uri(self, database: str) -> str:
        """What opens the database with `sqlite3.connect(..., uri=True)`, as a framework may do."""
        return _sqlite.uri(self._handle, database)

    def delete_database(self, database: str) -> None:
        """Removes a database, if it is there. No connection may have it open."""
        _sqlite.delete(self._handle, database)

    def wait_ended(self) -> Error:
        """Blocks until the instance ends, and returns why: `Fenced` if a newer one took over.

        Run it on a daemon thread, so that an idle program can free its port and erase its keys.
        """
        return ending(_wait_ended, self._handle)

    def close(self) -> None:
        """Waits for the calls in flight, then erases the library's keys and state."""
        if not self._is_closed:
            self._is_closed = True
            _close(self._handle)

    def destroy(self) -> None:
        """Retires the volume for ever, and removes its files. No copy will boot again."""
        self._is_closed = True
        _destroy(self._handle)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
