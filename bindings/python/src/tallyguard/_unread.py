"""Follows the error of a refused write through `asyncio`, until the program's own code has it.

A task that runs a call directly keeps its error for whoever asks. If nobody ever can, the instance
must end, since a later success would say that the write was acked.
"""

import asyncio
import copy
import sys
import threading
import weakref
from collections.abc import Callable
from ctypes import c_void_p
from types import FrameType
from typing import Any

from ._errors import Error
from ._library import HANDLE, function, releaser

_abandon = function("tg_refusal_abandon", HANDLE)
_free = releaser("tg_refusal_free")


def _end_instance(handle: c_void_p, note_end: Callable[[Error], None]) -> None:
    try:
        _abandon(handle)
    except Error as error:
        note_end(error)
    finally:
        _free(handle)


class Refusal:
    """It ends the instance when the last error that tells of it goes, unless one was seen."""

    def __init__(self, handle: c_void_p, note_end: Callable[[Error], None]) -> None:
        self._handle = handle
        self.drop = weakref.finalize(self, _end_instance, handle, note_end)
        self.drop.atexit = False

    def see(self) -> None:
        if self.drop.detach():
            _free(self._handle)

    def follow(self, error: Error) -> Error:
        """Returns `error`, which the caller is about to raise."""
        if found := _task_without_program():
            _TaskEnd(self, error, *found)
        else:
            self.see()
        return error


def _is_plumbing(frame: FrameType) -> bool:
    module = str(frame.f_globals.get("__name__"))
    return module.startswith(("asyncio.", f"{__package__}."))


def _task_without_program() -> tuple["asyncio.Task[Any]", FrameType] | None:
    """The running task and its outermost frame, if none of its frames is the program's."""
    task = asyncio.current_task() if asyncio._get_running_loop() else None
    outermost: object = task and getattr(task.get_coro(), "cr_frame", None)
    frame: FrameType | None = sys._getframe(1)
    while task and frame and _is_plumbing(frame):
        if frame is outermost:
            return task, frame
        frame = frame.f_back
    return None


def _was_raised_again(error: BaseException, outermost: int) -> bool:
    return error.__traceback__ is None or id(error.__traceback__.tb_frame) != outermost


class _TaskEnd:
    """Stands in for the methods that read the error with which a task is about to end.

    It is in no cycle, so that the error goes as soon as the task does.
    """

    def __init__(
        self, refusal: Refusal, error: Error, task: "asyncio.Task[Any]", frame: FrameType
    ) -> None:
        self._refusal, self._error, self._task = refusal, error, weakref.ref(task)
        self._loop = task.get_loop()
        # The traceback keeps that frame alive.
        self._outermost = outermost = id(frame)
        for method in (self.result, self.exception, self.cancel):
            setattr(task, method.__name__, method)

        # `await` reads a task without its methods, but leaves a trace.
        def at_drop(error: Error) -> None:
            if _was_raised_again(error, outermost):
                refusal.see()

        Error._at_drop[id(error)] = at_drop

    def _read(self) -> Error:
        if task := self._task():
            type(task).exception(task)
        return self._error

    def _copy(self) -> Error:
        return copy.copy(self._read()).with_traceback(self._error.__traceback__)

    def result(self) -> Any:
        # A frame of the next task may hold this task, and must not be held by its error.
        raise self._refusal.follow(self._copy() if _task_without_program() else self._read())

    def exception(self) -> Error:
        if not _is_plumbing(sys._getframe(1)):
            self._refusal.see()
            return self._read()
        # `gather` and `shield` also ask when nobody waits any more. They then keep nothing.
        given, refusal, thread = self._copy(), self._refusal, threading.get_ident()
        key, loop = id(given), self._loop

        def at_drop(_: Error) -> None:
            if threading.get_ident() != thread or asyncio.current_task(loop):
                refusal.see()

        def next_turn() -> None:
            if Error._at_drop.get(key) is at_drop:
                refusal.see()

        Error._at_drop[key] = at_drop
        loop.call_soon(next_turn)
        return given

    def cancel(self, msg: object = None) -> bool:
        if not _was_raised_again(self._read(), self._outermost):
            self._refusal.drop()
        return False
