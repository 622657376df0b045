"""The volume's error behind one of `sqlite3`, which carries only a result code."""

from collections.abc import Callable
from copy import copy
from ctypes import POINTER, c_bool, c_int, c_uint64
from typing import ParamSpec, TypeVar

from ._errors import Error
from ._library import function, raw_function

P = ParamSpec("P")
T = TypeVar("T")
_REFUSALS = (9, 10)
"""SQLITE_INTERRUPT and SQLITE_IOERR."""
_KEPT = "_tallyguard_cause"

_cause = function("tg_sqlite_cause", c_int)
_start_batch = raw_function("tg_sqlite_start_batch", POINTER(c_uint64))
_fail_batch = raw_function("tg_sqlite_fail_batch", c_uint64, c_int)
_stop_batch = raw_function("tg_sqlite_stop_batch", c_uint64, POINTER(c_bool), POINTER(c_bool))


def _unwrapped(error: BaseException) -> BaseException:
    """A framework raises an error of its own from that of `sqlite3`."""
    seen = set()
    while not hasattr(error, "sqlite_errorcode") and error.__cause__ and id(error) not in seen:
        seen.add(id(error))
        error = error.__cause__
    return error


def code_of(error: BaseException) -> int:
    return getattr(_unwrapped(error), "sqlite_errorcode", 0)


def _take_cause(error: BaseException) -> Error | None:
    # `Connection.serialize` drops SQLite's code, which is that of the statement that it runs first.
    is_serializing = str(error).startswith("unable to serialize")
    try:
        for code in _REFUSALS if is_serializing else [code_of(error)]:
            _cause(code)
    except Error as found:
        # A copy has no traceback, which would keep the caller's cursors open.
        return copy(found)
    return None


def keep_cause(error: BaseException) -> None:
    """Moves the cause from this thread to the error, which another thread may catch."""
    error = _unwrapped(error)
    if type(error).__module__ == "sqlite3" and not hasattr(error, _KEPT):
        setattr(error, _KEPT, _take_cause(error))


def cause(error: BaseException) -> Error | None:
    """The volume's error behind one of `sqlite3`, or of a framework.

    SQLite reports a fenced instance or an unreachable mesh with a bare code. The result is None
    if the failure was SQLite's own, such as a broken constraint. Any thread may ask about an error
    of a `tallyguard.Connection` or its cursors. For any other, such as a blob's, ask at once and on
    the thread that made the call.
    """
    error = _unwrapped(error)
    return copy(getattr(error, _KEPT)) if hasattr(error, _KEPT) else _take_cause(error)


def _stop(batch: c_uint64, error: Error) -> None:
    """Fails each open transaction that the batch has changed, and makes `error` tell of that."""
    in_doubt, rolled_back = c_bool(error.in_doubt), c_bool(error.rolled_back)
    _stop_batch(batch, in_doubt, rolled_back)
    error.in_doubt, error.rolled_back = in_doubt.value, rolled_back.value


def as_one_call(work: Callable[P, T]) -> Callable[P, T]:
    """Makes a volume's error, or a statement's cause, tell of the statements before it too."""

    # `contextmanager` would assign to the program's exception, which may be frozen.
    def call(*arguments: P.args, **options: P.kwargs) -> T:
        _start_batch(batch := c_uint64())
        try:
            return work(*arguments, **options)
        except Error as error:
            _stop(batch, error)
            raise
        except Exception as error:
            if not hasattr(_unwrapped(error), _KEPT):
                _fail_batch(batch, code_of(error))
            if kept := getattr(_unwrapped(error), _KEPT, None):
                _stop(batch, kept)
            raise

    return call
