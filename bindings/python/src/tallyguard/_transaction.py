"""Transactions that read and write."""

import ctypes
from collections.abc import Callable, Iterator
from ctypes import POINTER, c_bool, c_size_t, c_void_p
from types import CoroutineType

from ._callbacks import Outcome, guarded
from ._library import DATA, ERROR, HANDLE, Bytes, Data, RawError, as_bytes, new_bytes, raw_function
from ._scan import PAGE_KEYS, Page, Pairs, Range, items_of, page_arguments


class _View(ctypes.Structure):
    _fields_ = (("data", c_void_p), ("length", c_size_t))


_get_now = raw_function("tg_tx_get_now", HANDLE, *DATA, POINTER(_View), ERROR)
_get = raw_function("tg_tx_get", HANDLE, *DATA, POINTER(_View), ERROR, blocks=True)
_page = raw_function(
    "tg_tx_scan_page",
    HANDLE,
    POINTER(Range),
    c_size_t,
    POINTER(Pairs),
    POINTER(Bytes),
    ERROR,
    blocks=True,
)
_put = raw_function("tg_tx_put", HANDLE, *DATA, *DATA, ERROR)
_delete = raw_function("tg_tx_delete", HANDLE, *DATA, ERROR)


class Transaction:
    """The volume as the body of one `transact` sees it, with its own writes."""

    __slots__ = ("_error", "_handle")

    def __init__(self, handle: int, error: RawError) -> None:
        """Use `Volume.transact`."""
        self._error = error
        self._handle = handle

    def get(self, key: Data) -> bytes | None:
        key, value = as_bytes(key), _View()
        arguments = self._handle, key, len(key), value, self._error
        # Only a read of the disk is worth giving up the GIL for.
        if _get_now(*arguments) and _get(*arguments):
            raise self._error.exception()
        data = value.data
        return None if data is None else new_bytes(data, value.length)

    def scan(self, prefix: Data = b"") -> dict[bytes, bytes]:
        """The keys that start with `prefix`, in byte order. If they may be many, use `items`."""
        return dict(self.items(prefix))

    def scan_page(
        self,
        prefix: Data = b"",
        *,
        start: Data = b"",
        end: Data | None = None,
        limit: int = PAGE_KEYS,
    ) -> Page:
        """See `tallyguard.Volume.scan_page`."""
        pairs, following = Pairs(), Bytes()
        keys = page_arguments(prefix, start, end, limit)
        if _page(self._handle, *keys, pairs, following, self._error):
            raise self._error.exception()
        return Page(pairs.take(), following.take_if_any())

    def items(
        self, prefix: Data = b"", *, start: Data = b"", end: Data | None = None
    ) -> Iterator[tuple[bytes, bytes]]:
        """Goes through the pages of `scan_page`. Each shows the body's writes until it was read."""
        return items_of(lambda first: self.scan_page(prefix, start=first, end=end), start)

    def put(self, key: Data, value: Data) -> None:
        key, value = as_bytes(key), as_bytes(value)
        if _put(self._handle, key, len(key), value, len(value), self._error):
            raise self._error.exception()

    def delete(self, key: Data) -> None:
        key = as_bytes(key)
        if _delete(self._handle, key, len(key), self._error):
            raise self._error.exception()


def refuse_coroutine(returned: object) -> None:
    """An `async` body has not run yet, and would run outside its transaction."""
    if type(returned) is CoroutineType:
        returned.close()
        raise TypeError("a transaction's body must be a plain function, and await nothing")


Body = ctypes.PYFUNCTYPE(c_bool, c_void_p)
"""A `tg_body` that leaves its last argument, the context, unread."""


def as_body(body: Callable[[Transaction], object], error: RawError, outcome: Outcome) -> object:
    def run(handle: int) -> object:
        tx = Transaction(handle, error)
        refuse_coroutine(returned := body(tx))
        return returned

    return Body(guarded(run, outcome).send)
