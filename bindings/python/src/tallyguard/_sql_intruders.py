"""Code that runs on a withheld body's thread, though the body has not called it.

That is a signal's handler, or a finalizer that the collector runs. It would take its statements
for acked, so the withholding is paused for it.
"""

import ctypes
import gc
import signal
from collections.abc import Callable
from ctypes import c_bool, c_char_p, c_int
from functools import partial
from importlib import import_module
from itertools import repeat
from threading import get_ident, main_thread
from typing import Any

from ._library import raw_function

_pause = raw_function("tg_sqlite_pause_withholding", c_bool)
_sigaction = ctypes.PYFUNCTYPE(c_int, c_int, c_char_p, c_char_p)(("sigaction", ctypes.CDLL(None)))
_SIGACTION_ROOM = 512
"""More than a `struct sigaction` takes. It is only copied."""
_SIGNALS = tuple(map(int, signal.valid_signals()))
_signal = import_module("_signal")
"""`signal` makes an enum of each answer, which would cost more than a small closure."""

_is_main_thread_in_body = False


class _Collection:
    """Has the collector's phases. They run no bytecode, in which a signal's exception is lost."""

    start = property(partial(next, map(_pause, repeat(True))))
    stop = property(partial(next, map(_pause, repeat(False))))


gc.callbacks.append(partial(getattr, _Collection()))


class _Pausing:
    def __init__(self, handler: Callable[..., object]) -> None:
        self.handler = handler

    def __call__(self, *arguments: object) -> None:
        try:
            _pause(True)
            try:
                self.handler(*arguments)
            finally:
                # It may have set a handler.
                if _is_main_thread_in_body:
                    _wrap_handlers()
        finally:
            _pause(False)


def _replace(number: int, old: object, new: object) -> None:
    """Python would reset the kernel's flags, such as the `SA_RESTART` that asyncio asks for."""
    action = ctypes.create_string_buffer(_SIGACTION_ROOM)
    _sigaction(number, None, action)
    try:
        found = _signal.signal(number, new)
    finally:
        if _signal.getsignal(number) is new:
            _sigaction(number, action, None)
            if (latest := _signal.getsignal(number)) is not new:
                # A handler has just set that, perhaps before the kernel got the old action back.
                _signal.signal(number, latest)
    if found is not old:
        # A handler has just set that.
        _signal.signal(number, found)


def _wrap_handlers() -> None:
    for number in _SIGNALS:
        while callable(handler := _signal.getsignal(number)):
            # Python's own only raises.
            if type(handler) is _Pausing or handler is signal.default_int_handler:
                break
            _replace(number, handler, _Pausing(handler))


def _unwrap_handlers() -> None:
    for number in _SIGNALS:
        if type(wrapper := _signal.getsignal(number)) is _Pausing:
            _replace(number, wrapper, wrapper.handler)


def pausing_for_handlers(call: Callable[..., None], *arguments: Any) -> None:
    global _is_main_thread_in_body
    if get_ident() != main_thread().ident:
        return call(*arguments)
    was_in_body = _is_main_thread_in_body
    try:
        _is_main_thread_in_body = True
        _wrap_handlers()
        call(*arguments)
    finally:
        _is_main_thread_in_body = was_in_body
        if not was_in_body:
            _unwrap_handlers()
