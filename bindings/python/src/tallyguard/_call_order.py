"""The order of the `asyncio` calls that run on threads."""

import asyncio
import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from contextvars import copy_context
from typing import Any, TypeVar

from ._lock import ReentrantLock

Result = TypeVar("Result")
Started = TypeVar("Started")


async def result_of(future: Future[Result]) -> Result:
    """`wrap_future` would cancel the call with its task, and never pass on a `StopIteration`."""
    loop, ended = asyncio.get_running_loop(), asyncio.Event()

    def wake(_: object) -> None:
        # The loop may have been closed.
        with suppress(RuntimeError):
            loop.call_soon_threadsafe(ended.set)

    future.add_done_callback(wake)
    await ended.wait()
    return future.result()


def on_a_thread(call: Callable[[], Result]) -> Future[Result]:
    """It needs no running loop, and the program's exit waits for it."""
    thread = ThreadPoolExecutor(1, "tallyguard")
    ended = thread.submit(call)
    thread.shutdown(wait=False)
    return ended


def _of_database(calls: dict[Future[Any], str | None], database: str | None) -> list[Future[Any]]:
    return [
        call for call, its in calls.copy().items() if its == database or None in (its, database)
    ]


class CallOrder:
    """A call that is *alone* starts after all earlier calls have ended, and before any later one.

    That holds within each database. A call for no one database, such as a close, is for all.
    """

    def __init__(self) -> None:
        self._unfinished: dict[Future[Any], str | None] = {}
        self._alone: dict[Future[Any], str | None] = {}
        self._placing = ReentrantLock()
        self._process = os.getpid()

    @property
    def is_inherited(self) -> bool:
        """Whether this is a child of `fork`, which has none of the threads."""
        return os.getpid() != self._process

    def start(
        self,
        submit: Callable[[Callable[[], Started]], Future[Result]],
        call: Callable[[], Started],
        database: str | None,
        *,
        alone: bool = False,
    ) -> Future[Result]:
        """Takes the call's place, and has `submit` run it."""
        if self.is_inherited:
            return submit(call)
        context = copy_context()

        def in_turn() -> Started:
            if earlier:
                wait(earlier)
            return context.run(call)

        # Threads' calls must reach each queue in the order of their places.
        with self._placing:
            earlier = _of_database(self._unfinished if alone else self._alone, database)
            self._unfinished[ended := submit(in_turn)] = database
            if alone:
                self._alone[ended] = database
        ended.add_done_callback(self._forget)
        return ended

    def _forget(self, ended: Future[Any]) -> None:
        del self._unfinished[ended]
        self._alone.pop(ended, None)
