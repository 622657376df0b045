"""An enclave that sets a handler, which fails on a database, before it imports the package."""

import ctypes
import signal
import sqlite3
from importlib import import_module


def handler(*_: object) -> None:
    try:
        sqlite3.Cursor(db).execute(REFUSED)
    except sqlite3.Error as error:
        tallyguard.cause(error)


def flags() -> int:
    action = (ctypes.c_int * 128)()
    ctypes.CDLL(None).sigaction(signal.SIGUSR1, None, action)
    return action[34]


REFUSED = "ATTACH 'file' AS file"
signal.signal(signal.SIGUSR1, handler)
signal.siginterrupt(signal.SIGUSR1, False)
asked = flags()
tallyguard = import_module("tallyguard")
db = tallyguard.Volume.open().connect("db")
try:
    sqlite3.Cursor(db).execute(REFUSED)
except sqlite3.Error as error:
    signal.raise_signal(signal.SIGUSR1)
    print(
        f"has a cause: {tallyguard.cause(error) is not None},",
        f"same handler: {signal.getsignal(signal.SIGUSR1) is handler},",
        f"same flags: {flags() == asked}",
    )
