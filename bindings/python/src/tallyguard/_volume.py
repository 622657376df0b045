"""The key-value volume."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterable, Iterator
from ctypes import POINTER, Structure, c_char_p, c_size_t, c_uint64, c_void_p
from typing import TYPE_CHECKING, Any, NamedTuple, Self, TypeVar

from ._batch import Batch, Step, steps_of
from ._callbacks import Outcome, gates
from ._errors import Conflict, Error, Removed
from ._library import (
    COUNTER,
    DATA,
    ERROR,
    HANDLE,
    Bytes,
    Data,
    RawError,
    as_c_string,
    ending,
    function,
    raw_function,
    sized,
)
from ._queue import Queue
from ._scan import PAGE_KEYS, Page, Pairs, Range, items_of, page_arguments
from ._transaction import Transaction

if TYPE_CHECKING:
    from .sql import Connection

Result = TypeVar("Result")


class _Key(Structure):
    """A `tg_view`, which keeps its bytes alive."""

    _fields_ = (("data", c_char_p), ("length", c_size_t))


_setting = function("tg_setting", c_char_p, POINTER(Bytes))
_open = function("tg_open", POINTER(HANDLE))
_epoch = function("tg_epoch", HANDLE, COUNTER)
_put = function("tg_put", HANDLE, *DATA, *DATA, COUNTER)
_delete = function("tg_delete", HANDLE, *DATA, COUNTER)
_get = function("tg_get", HANDLE, *DATA, POINTER(Bytes))
_scan = function("tg_scan", HANDLE, *DATA, POINTER(Pairs))
_page = function("tg_scan_page", HANDLE, POINTER(Range), c_size_t, POINTER(Pairs), POINTER(Bytes))
_prefetch = function("tg_prefetch", HANDLE, POINTER(_Key), c_size_t)
_usage = function("tg_get_usage", HANDLE, c_uint64 * 3)
_batch = function("tg_batch", HANDLE, POINTER(Step), c_size_t, COUNTER, POINTER(c_size_t))
_attest = function("tg_attest", HANDLE, *DATA, POINTER(Bytes))
_prove = function("tg_prove", HANDLE, *DATA, POINTER(Bytes))
_wait_ended = function("tg_wait_ended", HANDLE)
_close = raw_function("tg_close", HANDLE, ERROR, blocks=True)
_destroy = raw_function("tg_destroy", HANDLE, ERROR, blocks=True)


def setting(name: str) -> str | None:
    """The value of `tallyguard run --set NAME=VALUE`, if the host gave one.

    A setting is not signed. Let it say where things are, such as a port, and never what to believe.
    """
    value = Bytes()
    _setting(as_c_string(name), value)
    return value.take().decode() if value.data else None


def transact(connection: Connection, body: Callable[[Connection], Result]) -> Result:
    """Calls `body(tx)` as one SQL transaction. See `Connection.transact`."""
    return connection.transact(body)


class Usage(NamedTuple):
    """How full a volume is. Those of a large one are estimates."""

    keys: int
    bytes: int
    """The sum of the keys and values."""
    max_bytes: int
    """About how far `bytes` can grow, by what the host says of its disk."""


class Volume:
    """A sorted key-value store, sealed on its host's disk."""

    def __init__(self, handle: c_void_p) -> None:
        """Use `Volume.open`."""
        self._handle = handle
        self._closing = threading.RLock()
        self._ends: list[tuple[int, RawError]] = []
        """How each close or destroy ended. The first that was not refused used the handle up."""
        self._idle_queues: list[Queue] = []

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
        return value.take_if_any()

    def scan(self, prefix: Data = b"") -> dict[bytes, bytes]:
        """The keys that start with `prefix`, in byte order, as they were at one point.

        If they may be many, use `items`.
        """
        pairs = Pairs()
        _scan(self._handle, *sized(prefix), pairs)
        return pairs.take()

    def scan_page(
        self,
        prefix: Data = b"",
        *,
        start: Data = b"",
        end: Data | None = None,
        limit: int = PAGE_KEYS,
    ) -> Page:
        """The first keys that start with `prefix`, from `start` on and before `end`.

        A page has at most `limit` keys, and about 1 MiB.
        """
        pairs, following = Pairs(), Bytes()
        _page(self._handle, *page_arguments(prefix, start, end, limit), pairs, following)
        return Page(pairs.take(), following.take_if_any())

    def items(
        self, prefix: Data = b"", *, start: Data = b"", end: Data | None = None
    ) -> Iterator[tuple[bytes, bytes]]:
        """Goes through the pages of `scan_page`. Writes can come between two of them."""
        return items_of(lambda first: self.scan_page(prefix, start=first, end=end), start)

    def prefetch(self, keys: Iterable[Data]) -> None:
        """Reads `keys` into the cache, so that a transaction on them waits for no disk."""
        lent = [_Key(*sized(key)) for key in keys]
        _prefetch(self._handle, (_Key * len(lent))(*lent), len(lent))

    def usage(self) -> Usage:
        """How full the volume is."""
        fields = (c_uint64 * 3)()
        _usage(self._handle, fields)
        return Usage(*fields)

    def transact(self, body: Callable[[Transaction], Result]) -> Result:
        """Calls `body` once, alone, and applies its writes as one. If it raises, there are none.

        What it returns or raises comes out only when the mesh has confirmed this instance, and has
        acked every write that `body` made or saw. So `body` must let nothing out by another way.
        Other threads' writes wait while it runs, but not while it waits for the mesh.
        """
        try:
            queue = self._idle_queues.pop()
        except IndexError:
            queue = Queue(self._handle, room=1)
        queue.start_transact(outcome := Outcome(), body)
        queue.wait()
        # A queue that an exception leaves may still hold its call, so only this one is used again.
        self._idle_queues.append(queue)
        result: Result = outcome.release()
        return result

    def apply(self, batch: Batch) -> int:
        """Applies the whole batch as one write and returns its counter, or raises `Conflict`."""
        counter, failed = c_uint64(), c_size_t()
        try:
            _batch(self._handle, *steps_of(batch), counter, failed)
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

    def connect(self, database: str, **options: Any) -> Connection:
        """Opens a SQLite database in the volume. For `options`, see `tallyguard.sql.connect`."""
        from .sql import connect

        return connect(database, volume=self, **options)

    uri = Removed(
        "Use Volume.connect, Django's ENGINE 'tallyguard.django',"
        " or SQLAlchemy's URL 'sqlite+tallyguard:///NAME'"
    )

    def delete_database(self, database: str) -> None:
        """Removes a database, if it is there. No connection may have it open."""
        from ._native import delete_database

        delete_database(self._handle.value, database)

    def wait_ended(self) -> Error:
        """Blocks until the instance ends, and returns why: `Fenced` if a newer one took over.

        Run it on a daemon thread, so that an idle program can free its port and erase its keys.
        """
        return ending(_wait_ended, self._handle)

    def close(self) -> None:
        """Waits for the calls in flight, then erases the library's keys and state.

        It first reads the volume's files through, and heals any damage, however long that takes.
        If it fails, the volume is closed all the same, and closing it again raises the same error.
        Inside `Volume.transact` it is refused, and changes nothing.
        """
        details, is_repeated = self._in_turn_to_close(self._close_once)
        if details.code:
            error = details.exception()
            error.fatal |= is_repeated
            raise error

    def destroy(self) -> None:
        """Retires the volume for ever, and removes its files. No copy will boot again."""
        details = self._in_turn_to_close(lambda: self._use_up(_destroy))
        if details.code:
            raise details.exception()

    def _in_turn_to_close(self, step: Callable[[], Result]) -> Result:
        # A signal's handler would run after a plain call, and leave the lock held.
        (is_held,) = map(self._closing.acquire, [not gates.is_in_body()])
        if not is_held:
            raise Error("another thread is closing the volume, and waits for this body")
        try:
            return step()
        finally:
            self._closing.release()

    def _close_once(self) -> tuple[RawError, bool]:
        """Gives how the close ended, and whether that was an earlier one."""
        for _, details in self._ends:
            if details.name != b"bad_request" or details.fatal:
                return details, True
        return self._use_up(_close), False

    def _use_up(self, call: Callable[..., int]) -> RawError:
        details = RawError()
        # This runs no bytecode between the call and its record, so no signal's handler either.
        self._ends.extend(zip(map(call, [self._handle], [details]), [details], strict=True))
        return details

    def __deepcopy__(self, _: object) -> Self:
        """Django copies its settings, which name the volume."""
        return self

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object = None, *_: object) -> None:
        try:
            self.close()
        except Error:
            # The block's own exception says more, such as that its write is in doubt.
            if kind is None:
                raise
