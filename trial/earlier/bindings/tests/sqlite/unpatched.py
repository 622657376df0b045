"""An enclave that looks at what a package might patch, before it imports and uses this one."""

import ctypes
import gc
import signal
import sqlite3
import sys
from importlib import import_module


def handler(*_: object) -> None:
    try:
        db.execute("SELECT 1")
    except sqlite3.Error as error:
        tallyguard.cause(error)


def look() -> dict[str, object]:
    action = (ctypes.c_int * 128)()
    ctypes.CDLL(None).sigaction(signal.SIGUSR1, None, action)
    modules = ("_imp", "_signal", "builtins", "signal", "sqlite3", "sqlite3.dbapi2")
    return {
        **{name: dict(vars(import_module(name))) for name in modules},
        "handlers": [signal.getsignal(number) for number in signal.valid_signals()],
        "flags": action[34],
        "finders": list(sys.meta_path),
        "collector": list(gc.callbacks),
        "adapters": (dict(sqlite3.adapters), dict(sqlite3.converters)),
    }


signal.signal(signal.SIGUSR1, handler)
signal.siginterrupt(signal.SIGUSR1, False)
before = look()
tallyguard = import_module("tallyguard")
volume = tallyguard.Volume.open()
db = volume.connect("db")
inside = tallyguard.transact(db, lambda _: look())
volume.close()
try:
    db.execute("CREATE TABLE t (v)")
except sqlite3.Error as error:
    signal.raise_signal(signal.SIGUSR1)
    changed = [name for name, it in look().items() if not before[name] == inside[name] == it]
    print(f"changed: {changed}, has a cause: {tallyguard.cause(error) is not None}")
