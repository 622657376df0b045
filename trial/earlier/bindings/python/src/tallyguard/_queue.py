"""Calls that start without blocking, and end later."""

import ctypes
import os
import weakref
from collections.abc import Callable
from ctypes import POINTER, c_int, c_size_t, c_uint64, c_void_p, py_object

from ._batch import Step
from ._callbacks import Outcome, gates
from ._errors import Conflict, Error
from ._library import DATA, ERROR, HANDLE, Bytes, RawError, function, raw_function, releaser
from ._lock import ReentrantLock
from ._scan import Pairs, Range
from ._transaction import Body, Transaction, as_body


class Completion(ctypes.Structure):
    _fields_ = (
        ("context", c_void_p),
        ("counter", c_uint64),
        ("failed", c_size_t),
        ("value", Bytes),
        ("pairs", Pairs),
        ("error", RawError),
    )

    def exception(self) -> Error:
        error: Error = self.error.exception()
        if isinstance(error, Conflict):
            error.index = self.failed
        return error


_new = function("tg_queue_new", HANDLE, POINTER(HANDLE))
_free = releaser("tg_queue_free")
_descriptor = function("tg_queue_descriptor", HANDLE, POINTER(c_int))
_take = raw_function(
    "tg_queue_take", HANDLE, POINTER(Completion), c_size_t, POINTER(c_size_t), ERROR
)
_wait = raw_function("tg_queue_wait_in_turn", HANDLE, POINTER(Completion), ERROR, blocks=True)
_new_holding = function("tg_queue_new_holding", HANDLE, POINTER(HANDLE))
_move = raw_function("tg_queue_move", HANDLE, py_object, HANDLE, ERROR)
_start_transact = raw_function("tg_start_transact", HANDLE, Body, py_object, ERROR)
_start_batch = raw_function("tg_start_batch", HANDLE, POINTER(Step), c_size_t, py_object, ERROR)

# These are the reads that `HoldingQueue.start_read` takes.
GET = raw_function("tg_start_get", HANDLE, *DATA, py_object, ERROR)
SCAN = raw_function("tg_start_scan", HANDLE, *DATA, py_object, ERROR)
PAGE = raw_function("tg_start_scan_page", HANDLE, POINTER(Range), c_size_t, py_object, ERROR)
USAGE = raw_function("tg_start_get_usage", HANDLE, py_object, ERROR)
ATTEST = raw_function("tg_start_attest", HANDLE, *DATA, py_object, ERROR)
PROVE = raw_function("tg_start_prove", HANDLE, *DATA, py_object, ERROR)

_turn = ReentrantLock()
"""The library has a write wait for a running body, which needs the GIL. So a write that keeps the
GIL waits here first. A write from inside a body passes, and the library refuses it."""


def _forget_turn() -> None:
    """A child of `fork` must reach the library, which refuses it. So must a finalizer, if the exit
    has given up on a body."""
    global _turn
    _turn = ReentrantLock()


os.register_at_fork(after_in_child=_forget_turn)
gates.after_close = _forget_turn


def _transact(
    queue: c_void_p,
    context: object,
    body: Callable[[Transaction], object],
    outcome: Outcome,
    error: RawError,
) -> None:
    with gates.own(), _turn:
        if _start_transact(queue, as_body(body, error, outcome), context, error):
            raise error.exception()


class Queue:
    """It is for one thread at a time. A completion's `context` is the `id` of the call's own."""

    def __init__(self, volume: c_void_p, room: int) -> None:
        self._handle = HANDLE()
        _new(volume, self._handle)
        self.free = weakref.finalize(self, _free, self._handle)
        self.free.atexit = False
        self.error = RawError()
        self._array = (Completion * room)()
        self._completions: list[Completion] = self._array[:]
        self._first_error: RawError = self._completions[0].error

    def start_transact(self, outcome: Outcome, body: Callable[[Transaction], object]) -> None:
        _transact(self._handle, outcome, body, outcome, self.error)

    def wait(self) -> None:
        """Blocks until the oldest call has ended, and raises its error if it has one."""
        if _wait(self._handle, self._array, self.error):
            raise self.error.exception()
        if self._first_error.code:
            raise self._completions[0].exception()

    def descriptor(self) -> int:
        descriptor = c_int()
        _descriptor(self._handle, descriptor)
        return descriptor.value

    def take(self) -> list[Completion]:
        """The calls that have ended. The next `take` writes over them."""
        count = c_size_t()
        self._check(_take(self._handle, self._array, len(self._array), count, self.error))
        return self._completions[: count.value]

    def _check(self, code: int) -> None:
        if code:
            raise self.error.exception()


class HoldingQueue:
    """Makes calls, or raises their refusals, for any thread. It keeps each until it is moved."""

    def __init__(self, volume: c_void_p) -> None:
        self._handle = HANDLE()
        _new_holding(volume, self._handle)
        weakref.finalize(self, _free, self._handle).atexit = False

    def start_transact(
        self, context: object, body: Callable[[Transaction], object], outcome: Outcome
    ) -> None:
        _transact(self._handle, context, body, outcome, RawError())

    def start_batch(self, context: object, steps: "ctypes.Array[Step]", count: int) -> None:
        with _turn:
            if _start_batch(self._handle, steps, count, context, error := RawError()):
                raise error.exception()

    def start_read(self, context: object, read: Callable[..., int], *arguments: object) -> None:
        if read(self._handle, *arguments, context, error := RawError()):
            raise error.exception()

    def move(self, context: object, to: Queue) -> None:
        if _move(self._handle, context, to._handle, to.error):
            raise to.error.exception()

    def forget(self, context: object) -> None:
        """Lets go of the call, if it is here."""
        _move(self._handle, context, None, None)
