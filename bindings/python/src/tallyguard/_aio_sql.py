"""A sealed database for `asyncio`."""

from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from threading import Event
from typing import TYPE_CHECKING, Any, Self, TypeVar

from ._call_order import CallOrder, result_of
from ._errors import Error

if TYPE_CHECKING:
    from . import sql
    from ._native import BoundRows, Parameters

Result = TypeVar("Result")
Start = Callable[[], Callable[[], Result]]
"""It makes a call, and gives the function that waits for its result."""


_ROWS_AT_ONCE = 2000


def _given(result: Result) -> Callable[[], Result]:
    return lambda: result


def _as_a_statement(step: Callable[[], Result]) -> Result:
    """Runs a step of a closure, with the errors that `execute` would raise."""
    from ._sql_errors import failed_volume

    try:
        return step()
    except Error as error:
        raise failed_volume(error) from None


def _bind(sql: str, rows: Iterable["Parameters"]) -> "Future[BoundRows]":
    """Reads the values now. A failure to do so comes out where they are used."""
    from ._native import BoundRows

    bound: Future[BoundRows] = Future()
    try:
        bound.set_result(BoundRows(sql, rows))
    except Exception as error:
        bound.set_exception(error)
    return bound


def _running_thread(name: str) -> ThreadPoolExecutor:
    """If `submit` cannot start its thread, it raises and yet keeps the call. So that is a dummy."""
    thread = ThreadPoolExecutor(1, name)
    thread.submit(int)
    return thread


class _CallThreads:
    """One thread starts the next call while the other waits for the mesh.

    The waiter starts a lone call itself, since waking a thread takes longer than most statements.
    """

    def __init__(self) -> None:
        self._starter: ThreadPoolExecutor | None = None
        self._waiter = _running_thread("tallyguard-sql-wait")
        self._unfinished: set[Future[Any]] = set()
        self._lone_has_started = Event()

    def submit(self, start: Start[Result]) -> Future[Result]:
        def alone() -> Result:
            try:
                wait = start()
            finally:
                has_started.set()
            return wait()

        def after_the_lone_call() -> Callable[[], Result]:
            has_started.wait()
            return start()

        if self._unfinished:
            has_started = self._lone_has_started
            self._starter = self._starter or _running_thread("tallyguard-sql")
            started = self._starter.submit(after_the_lone_call)
            ended = self._waiter.submit(lambda: started.result()())
        else:
            has_started = self._lone_has_started = Event()
            ended = self._waiter.submit(alone)
        self._unfinished.add(ended)
        ended.add_done_callback(self._unfinished.discard)
        return ended

    def end_with(self, close: Callable[[], None]) -> Future[None]:
        closed = self._waiter.submit(close)
        if self._starter:
            self._starter.shutdown(wait=False)
        self._waiter.shutdown(wait=False)
        return closed


class Connection:
    """Each call is a transaction of its own. Calls that wait together share a sync.

    They run on a worker thread, in the order in which their methods were called, even if nobody
    awaits them. A method reads its parameters before it returns. Only a call's own result says
    whether it worked.
    """

    def __init__(
        self, connection: "sql.Connection", order: CallOrder | None = None, database: str = ""
    ) -> None:
        """Use `tallyguard.aio.Volume.connect`."""
        self.blocking = connection
        """The same connection, for its functions and factories."""
        try:
            self._threads = _CallThreads()
        except RuntimeError:
            connection.close()
            raise
        self._closed: Future[None] | None = None
        self._order, self._database = order or CallOrder(), database

    def execute(
        self, sql: str, parameters: "Parameters" = (), /
    ) -> Coroutine[Any, Any, "sql.Cursor"]:
        """Runs one statement. Its cursor holds all the rows, so fetching waits for nothing."""
        bound = _bind(sql, [parameters])
        return self._start(lambda: self.blocking._start_execute(sql, bound.result()).wait)

    async def stream(self, sql: str, parameters: "Parameters" = (), /) -> AsyncIterator[Any]:
        """Gives a query's rows as they are computed, on the worker thread. It begins at the first.

        Any other call on this connection first runs it to its end, and keeps its rows in memory.
        """

        def begin() -> Callable[[], Any]:
            cursor = self.blocking.execute(sql, parameters)
            if self.blocking.in_transaction:
                self.blocking.rollback()
                raise self.blocking.ProgrammingError("a stream cannot begin a transaction")
            return _given(cursor)

        cursor = await self._start(begin)
        while rows := await self._start(lambda: _given(cursor._fetch_some(_ROWS_AT_ONCE))):
            for row in rows:
                yield row

    def executemany(
        self, sql: str, rows: Iterable["Parameters"], /
    ) -> Coroutine[Any, Any, "sql.Cursor"]:
        """Runs a write for each row, as one closure."""
        bound = _bind(sql, rows)
        return self._start(partial(self._together, lambda tx: tx.executemany(sql, bound.result())))

    def executescript(self, script: str, /) -> Coroutine[Any, Any, "sql.Cursor"]:
        """Runs the statements as one closure, so they need no `BEGIN` or `COMMIT`.

        It may set `PRAGMA foreign_keys` at its start and its end. Both hold even if the rest fails.
        """
        from ._aio_script import split_settings

        def start() -> Callable[[], "sql.Cursor"]:
            before, within, after = split_settings(script)
            try:
                for setting in before:
                    self.blocking._start_execute(setting, ()).wait()
                return self._together(lambda tx: tx.executescript(within))
            finally:
                for setting in after:
                    # It acts as it is prepared, and the script reports any failure of the volume.
                    with suppress(self.blocking.Error):
                        self.blocking._start_execute(setting, ()).wait()

        return self._start(start)

    def transact(self, body: Callable[["sql.Connection"], Result]) -> Coroutine[Any, Any, Result]:
        """See `tallyguard.Connection.transact`. `body` is a plain function."""
        return self._start(lambda: self.blocking._start_transact(body).wait)

    def close(self) -> Coroutine[Any, Any, None]:
        """Closes the connection, once the earlier calls have ended."""
        if self._closed is None:
            self._check_process()
            last = self._threads.end_with
            self._closed = self._order.start(last, self.blocking.close, self._database)
        return result_of(self._closed)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _together(self, body: Callable[["sql.Connection"], Result]) -> Callable[[], Result]:
        pending = _as_a_statement(lambda: self.blocking._start_transact(body))
        return partial(_as_a_statement, pending.wait)

    def _start(self, start: Start[Result]) -> Coroutine[Any, Any, Result]:
        if self._closed is not None:
            raise self.blocking.ProgrammingError("Cannot operate on a closed database.")
        self._check_process()
        return result_of(self._order.start(self._threads.submit, start, self._database))

    def _check_process(self) -> None:
        if self._order.is_inherited:
            raise Error("a child of fork has no worker thread, and cannot use its parent's volume")
