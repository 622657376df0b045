"""Sealed databases for the standard `sqlite3` module, which is imported only when it is needed."""

import ctypes
from ctypes import POINTER, c_bool, c_char_p, c_int, c_void_p

from ._errors import Error
from ._library import HANDLE, Finder, function

_register = function("tg_sqlite_register", HANDLE, Finder, c_bool, POINTER(c_char_p))
_cause = function("tg_sqlite_cause", c_int)
delete = function("tg_sqlite_delete", HANDLE, c_char_p)


def register(volume: c_void_p) -> str:
    """Registers the volume's VFS with the SQLite that `sqlite3` uses, and returns its name."""
    import _sqlite3

    # A module that is built into the interpreter has no file, and its symbols are the program's.
    module = ctypes.CDLL(getattr(_sqlite3, "__file__", None))

    def find(name: bytes) -> int | None:
        return ctypes.cast(getattr(module, name.decode(), c_void_p()), c_void_p).value

    name = c_char_p()
    _register(volume, Finder(find), False, name)
    return (name.value or b"").decode()


def cause(error: BaseException) -> Error | None:
    """The volume's error behind an `sqlite3.Error` that this thread has just caught.

    SQLite reports a fenced instance or an unreachable mesh as a bare I/O error. The result is None
    if the failure was SQLite's own, such as a broken constraint. Each cause is given once.
    """
    try:
        _cause(getattr(error, "sqlite_errorcode", 0))
    except Error as found:
        return found
    return None
