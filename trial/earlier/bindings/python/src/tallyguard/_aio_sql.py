"""A sealed database for `asyncio`."""

import asyncio
import os
from collections import deque
from collections.abc import Callable, Coroutine, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from contextvars import copy_context
from copy import copy
from functools import partial
from threading import Lock
from typing import TYPE_CHECKING, Any, Self, TypeVar

from ._errors import Error

if TYPE_CHECKING:
    from . import sql
    from ._native import Parameters, Pending

Result = TypeVar("Result")


async def _result(future: Future[Result]) -> Result:
    """`wrap_future` would cancel the call with its task, and never pass on a `StopIteration`."""
    loop, ended = asyncio.get_running_loop(), asyncio.Event()

    def wake(_: object) -> None:
        # The loop may have been closed.
        with suppress(RuntimeError):
            loop.call_soon_threadsafe(ended.set)

    future.add_done_callback(wake)
    await ended.wait()
    return future.result()


class _CallThreads:
    """One thread starts the next call while the other waits for the mesh.

    The waiter starts a lone call itself, since waking a thread takes longer than most statements.
    """

    def __init__(self) -> None:
        self._starter = ThreadPoolExecutor(1, "tallyguard-sql")
        self._waiter = ThreadPoolExecutor(1, "tallyguard-sql-wait")
        self._unfinished: set[Future[Any]] = set()
        self._unstarted: deque[tuple[Callable[[], object], Future[Any]]] = deque()
        self._starting = Lock()

    def submit(self, start: Callable[[], "Pending[Result]"]) -> Future[Result]:
        def wait() -> Result:
            if is_alone:
                self._start_up_to(started)
            return started.result().wait()

        started: Future[Pending[Result]] = Future()
        is_alone = not self._unfinished
        self._unstarted.append((start, started))
        if not is_alone:
            self._starter.submit(self._start_up_to, started)
        self._unfinished.add(ended := self._waiter.submit(wait))
        ended.add_done_callback(self._unfinished.discard)
        return ended

    def end_with(self, close: Callable[[], None]) -> Future[None]:
        closed = self._waiter.submit(close)
        self._starter.shutdown(wait=False)
        self._waiter.shutdown(wait=False)
        return closed

    def _start_up_to(self, last: Future[Any]) -> None:
        with self._starting:
            while not last.done():
                start, started = self._unstarted.popleft()
                try:
                    started.set_result(start())
                except BaseException as error:
                    started.set_exception(error)


class Connection:
    """Each call is a transaction of its own. Calls that wait together share a sync.

    They run on a worker thread, in the order in which their methods were called, even if nobody
    awaits them. Only a call's own result says whether it worked.
    """

    def __init__(self, connection: "sql.Connection") -> None:
        """Use `tallyguard.aio.Volume.connect`."""
        self.blocking = connection
        """The same connection, for its functions and factories."""
        self._threads = _CallThreads()
        self._closed: Future[None] | None = None
        self._process = os.getpid()

    def execute(
        self, sql: str, parameters: "Parameters" = (), /
    ) -> Coroutine[Any, Any, "sql.Cursor"]:
        """Runs one statement. Its cursor holds all the rows, so fetching waits for nothing."""
        return self._start(self.blocking._start_execute, sql, copy(parameters))

    def executemany(
        self, sql: str, rows: Iterable["Parameters"], /
    ) -> Coroutine[Any, Any, "sql.Cursor"]:
        """Runs a write for each row, as one closure."""
        rows = list(map(copy, rows))
        return self.transact(lambda tx: tx.executemany(sql, rows))

    def executescript(self, script: str, /) -> Coroutine[Any, Any, "sql.Cursor"]:
        """Runs the statements as one closure, so they need no `BEGIN` or `COMMIT`."""
        return self.transact(lambda tx: tx.executescript(script))

    def transact(self, body: Callable[["sql.Connection"], Result]) -> Coroutine[Any, Any, Result]:
        """See `tallyguard.Connection.transact`. `body` is a plain function."""
        return self._start(self.blocking._start_transact, body)

    def close(self) -> Coroutine[Any, Any, None]:
        """Closes the connection, once the earlier calls have ended."""
        if self._closed is None:
            self._check_process()
            self._closed = self._threads.end_with(self.blocking.close)
        return _result(self._closed)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _start(
        self, start: Callable[..., "Pending[Result]"], *arguments: object
    ) -> Coroutine[Any, Any, Result]:
        if self._closed is not None:
            raise self.blocking.ProgrammingError("Cannot operate on a closed database.")
        self._check_process()
        return _result(self._threads.submit(partial(copy_context().run, start, *arguments)))

    def _check_process(self) -> None:
        if os.getpid() != self._process:
            raise Error("a child of fork has no worker thread, and cannot use its parent's volume")
