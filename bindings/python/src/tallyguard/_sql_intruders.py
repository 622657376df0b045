"""Code that runs on a thread, though that thread's own code has not called it.

That is a signal's handler, or a finalizer that the collector runs. In a withheld body it would take
its statements for acked, and after a failure it would replace the cause. So the library is told
when each starts and ends. Every handler is wrapped for that, which `signal` does not show.

Another greenlet is such code too. It need not end before the body goes on, so there the body stops
withholding for good.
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
from threading import get_ident, main_thread
from typing import Any

from ._library import raw_function
from ._sql_causes import keep_cause

_pause = raw_function("tg_sqlite_pause_withholding", c_bool)
_stop = raw_function("tg_sqlite_stop_withholding")
_sigaction = ctypes.PYFUNCTYPE(c_int, c_int, c_char_p, c_char_p)(("sigaction", ctypes.CDLL(None)))
_SIGACTION_ROOM = 512
"""More than a `struct sigaction` takes. It is only copied."""
_signal: Any = import_module("_signal")
"""`signal` looks its functions up here at each call, even for one that was imported earlier."""
_set_handler, _get_handler = _signal.signal, _signal.getsignal


class _Collection:
    """Has the collector's phases. They run no bytecode, in which a signal's exception is lost."""

    start = property(partial(next, map(_pause, repeat(True))))
    stop = property(partial(next, map(_pause, repeat(False))))


class _Pausing:
    def __init__(self, handler: Callable[..., object]) -> None:
        self.handler = handler

    def __call__(self, *arguments: object) -> None:
        try:
            _pause(True)
            self.handler(*arguments)
        except BaseException as failure:
            keep_cause(failure)
            raise
        finally:
            _pause(False)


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


class _Switching:
    def __init__(self, earlier: Callable[..., object] | None) -> None:
        self.earlier = earlier

    def __call__(self, *arguments: object) -> None:
        _stop()
        if self.earlier:
            self.earlier(*arguments)


def watch_greenlets() -> None:
    """Each thread has a tracer of its own, which the program may have replaced."""
    greenlet = sys.modules.get("greenlet")
    if greenlet and type(tracer := greenlet.gettrace()) is not _Switching:
        greenlet.settrace(_Switching(tracer))


gc.callbacks.append(partial(getattr, _Collection()))
_signal.signal, _signal.getsignal = _set_wrapped, _get_bare
wrap_handlers()
