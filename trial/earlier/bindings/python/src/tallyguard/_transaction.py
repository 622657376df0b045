"""Transactions that read and write."""

import ctypes
from collections.abc import Callable
from ctypes import POINTER, c_bool, c_size_t, c_void_p
from types import CoroutineType

from ._callbacks import Outcome, guarded
from ._library import DATA, ERROR, HANDLE, Data, RawError, as_bytes, new_bytes, raw_function


class _View(ctypes.Structure):
    _fields_ = (("data", c_void_p), ("length", c_size_t))


_get = raw_function("tg_tx_get", HANDLE, *DATA, POINTER(_View), ERROR)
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
        if _get(self._handle, key, len(key), value, self._error):
            raise self._error.exception()
        data = value.data
        return None if data is None else new_bytes(data, value.length)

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
