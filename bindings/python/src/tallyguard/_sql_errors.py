"""The exceptions that the native part of the driver raises."""

import sqlite3

from ._errors import Error, cause, put_in_doubt

_PRIMARY_NAMES = (
    *("OK", "ERROR", "INTERNAL", "PERM", "ABORT", "BUSY", "LOCKED", "NOMEM", "READONLY"),
    *("INTERRUPT", "IOERR", "CORRUPT", "NOTFOUND", "FULL", "CANTOPEN", "PROTOCOL", "EMPTY"),
    *("SCHEMA", "TOOBIG", "CONSTRAINT", "MISMATCH", "MISUSE", "NOLFS", "AUTH", "FORMAT", "RANGE"),
    "NOTADB",
)
_NAMES = {code: f"SQLITE_{name}" for code, name in enumerate(_PRIMARY_NAMES)}
_NAMES |= {
    code: name
    for name, code in vars(sqlite3).items()
    if name.startswith("SQLITE_") and 256 < code < 1 << 16 and name.split("_")[1] in _PRIMARY_NAMES
}
_KINDS: dict[int, type[Exception]] = {
    sqlite3.SQLITE_AUTH: sqlite3.DatabaseError,
    sqlite3.SQLITE_CONSTRAINT: sqlite3.IntegrityError,
    sqlite3.SQLITE_CORRUPT: sqlite3.DatabaseError,
    sqlite3.SQLITE_INTERNAL: sqlite3.InternalError,
    sqlite3.SQLITE_MISMATCH: sqlite3.IntegrityError,
    sqlite3.SQLITE_NOMEM: MemoryError,
    sqlite3.SQLITE_NOTADB: sqlite3.DatabaseError,
    sqlite3.SQLITE_TOOBIG: sqlite3.DataError,
}


def sql_error(code: int | None, message: str, rolled_back: bool) -> Exception:
    """`code` is SQLite's extended result code, or None if the driver was misused."""
    error: Exception
    if code is None:
        error = sqlite3.ProgrammingError(message)
    else:
        error = _KINDS.get(code & 0xFF, sqlite3.OperationalError)(message)
        name = _NAMES.get(code, _NAMES.get(code & 0xFF))
        vars(error).update(sqlite_errorcode=code, sqlite_errorname=name)
    vars(error).update(in_doubt=False, rolled_back=rolled_back)
    return error


def failed_volume(found: Error) -> Exception:
    error = sql_error(sqlite3.SQLITE_IOERR, str(found), found.rolled_back)
    vars(error).update(in_doubt=found.in_doubt, _volume_error=found)
    return error


def leaving_a_body(error: BaseException) -> BaseException:
    """What a closure raises for its body's error. The body may have written elsewhere before it."""
    found = cause(error)
    if found is None:
        return error
    put_in_doubt(found)
    return found.with_traceback(error.__traceback__)
