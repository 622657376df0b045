"""Code that runs on a thread, though that thread's own code has not called it.

That is a signal's handler, or a finalizer that the collector runs. In a withheld body it would take
its statements for acked, and after a failure it would replace the cause. So the library is told
when each starts and ends. Every handler is wrapped for that, which `signal` does not show.

Another greenlet is such code too, and nothing shows for certain when one runs. So a process that
has loaded greenlet withholds nothing. Nor does one that has used a database from a loop of asyncio
which a closure or a self-contained body runs, since any task may do that. Any other declares that
it switches no coroutines.
"""

import ctypes
import gc
import signal
import sys
from collections.abc import Callable
from ctypes import c_bool, c_char_p, c_int
from functools import cache, partial, wraps
from importlib import import_module
from itertools import repeat
from threading import get_ident, local, main_thread
from typing import Any

from ._library import raw_function
from ._sql_causes import keep_cause

pause = raw_function("tg_sqlite_pause_withholding", c_bool)
_declare_no_coroutines = raw_function("tg_sqlite_declare_no_coroutines")
_stop = raw_function("tg_sqlite_stop_withholding")
_GREENLET = "greenlet._greenlet"
"""Programs try to import the package itself even where it is not installed."""
_sigaction = ctypes.PYFUNCTYPE(c_int, c_int, c_char_p, c_char_p)(("sigaction", ctypes.CDLL(None)))
_SIGACTION_ROOM = 512
"""More than a `struct sigaction` takes. It is only copied."""
_signal: Any = import_module("_signal")
"""`signal` looks its functions up here at each call, even for one that was imported earlier."""
_set_handler, _get_handler = _signal.signal, _signal.getsignal
_imp: Any = import_module("_imp")
"""`importlib` looks its functions up here at each call."""
_load_native = _imp.create_dynamic


class _Collection:
    """Has the collector's phases. They run no bytecode, in which a signal's exception is lost."""

    start = property(partial(next, map(pause, repeat(True))))
    stop = property(partial(next, map(pause, repeat(False))))


class _Pausing:
    def __init__(self, handler: Callable[..., object]) -> None:
        self.handler = handler

    def __call__(self, *arguments: object) -> None:
        try:
            pause(True)
            self.handler(*arguments)
        except BaseException as failure:
            keep_cause(failure)
            raise
        finally:
            pause(False)


def _wrapped(handler: Any) -> Any:
    # Python's own only raises.
    is_plain = not callable(handler) or handler is signal.default_int_handler
    return handler if is_plain or type(handler) is _Pausing else _Pausing(handler)


def _bare(handler: Any) -> Any:
    return handler.handler if type(handler) is _Pausing else handler


@wraps(_set_handler)
def _set_wrapped(number: int, handler: object, /) -> Any:
    return _bare(_set_handler(number, _wrapped(handler)))


@wraps(_get_handler)
def _get_bare(number: int, /) -> Any:
    return _bare(_get_handler(number))


def _replace(number: int, old: object, new: object) -> None:
    """Python would reset the kernel's flags, such as the `SA_RESTART` that asyncio asks for."""
    action = ctypes.create_string_buffer(_SIGACTION_ROOM)
    _sigaction(number, None, action)
    try:
        found = _set_handler(number, new)
    finally:
        if _get_handler(number) is new:
            _sigaction(number, action, None)
            if (latest := _get_handler(number)) is not new:
                # A handler has just set that, perhaps before the kernel got the old action back.
                _set_handler(number, latest)
    if found is not old:
        # A handler has just set that.
        _set_handler(number, found)


@cache
def _wrap_earlier_handlers() -> None:
    for number in signal.valid_signals():
        handler = _get_handler(number)
        if (wrapper := _wrapped(handler)) is not handler:
            _replace(number, handler, wrapper)


def wrap_handlers() -> None:
    """For those from before the import. Only the main thread may, and another may have imported."""
    if get_ident() == main_thread().ident:
        _wrap_earlier_handlers()


class _GreenletFinder:
    """Finds nothing. A body may be the first to import greenlet, and so may any other thread."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if name == _GREENLET:
            _stop()


@wraps(_load_native)
def _load_watched(spec: Any, /, *file: object) -> Any:
    """A program's own loader, as for a native module in its archive, need not ask the finder."""
    if spec.name == _GREENLET:
        _stop()
    return _load_native(spec, *file)


class _Bodies(local):
    began_outside_a_loop = False


bodies = _Bodies()
"""Those that withhold anything, in progress on this thread."""


def is_in_a_loop() -> bool:
    asyncio = sys.modules.get("_asyncio")
    return asyncio is not None and asyncio._get_running_loop() is not None


def look_for_coroutines() -> None:
    """Greenlet may have been loaded before this package, or without `importlib`."""
    if _GREENLET in sys.modules or (bodies.began_outside_a_loop and is_in_a_loop()):
        _stop()


sys.meta_path.insert(0, _GreenletFinder())
_imp.create_dynamic = _load_watched
look_for_coroutines()
_declare_no_coroutines()
gc.callbacks.append(partial(getattr, _Collection()))
_signal.signal, _signal.getsignal = _set_wrapped, _get_bare
wrap_handlers()
