"""Closures as SQL transactions.

`sqlite3` gives up the interpreter's lock a dozen times in a small transaction, and every thread
that wants that lock then delays the holder of the database's. So threads that share a connection
do not each run their own closure: one of them runs all that are waiting, and waits once for them.
The main thread runs only its own, since a signal's handler can raise anywhere in that thread.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from copy import copy
from threading import Lock, RLock, get_ident, main_thread
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from ._errors import Error, Unavailable
from ._sql_causes import as_one_call, cause
from ._sqlite import closure_runner, withhold
from ._transaction import refuse_coroutine

if TYPE_CHECKING:
    import sqlite3

T = TypeVar("T")


class _Call(Generic[T]):
    value: T

    def __init__(self, body: Callable[[sqlite3.Connection], T]) -> None:
        self.body = body
        self.failure: BaseException | None = None
        self.is_confirmed = False
        self.refusal: Error | None = None
        """Why the mesh did not confirm the batch."""
        self.is_taken = False
        self.wake = Lock()
        """Released when the call has ended, or when its thread is to run the next batch."""
        self.wake.acquire()

    def run(self, connection: sqlite3.Connection) -> None:
        def step() -> None:
            try:
                self.value = self.body(connection)
            except StopIteration as stop:
                # It cannot pass through an iterator.
                self.failure = stop
                raise
            refuse_coroutine(self.value)

        try:
            as_one_call(closure_runner())(connection, step)
        except BaseException as failure:
            self.failure = cause(failure) or self.failure or failure
            # The value may be the unfinished write that failed the commit, and would fail the next.
            vars(self).pop("value", None)

    def release(self) -> T:
        try:
            if not self.is_confirmed:
                raise self.refusal or _interrupted()
            if self.failure is not None:
                raise self.failure
            return self.value
        finally:
            # The failure's traceback holds the call. A cycle would keep the body's cursors open,
            # and the connection on their old snapshot.
            self.failure = self.refusal = None


def _interrupted() -> Error:
    error = Unavailable("the thread that ran this transaction was interrupted, so it is in doubt")
    error.code, error.exit_code, error.in_doubt = "unavailable", 3, True
    return error


_lock = RLock()
"""A signal's handler may start a closure on another connection while this is held."""
_queues: dict[sqlite3.Connection, list[_Call[Any]]] = {}
"""The calls that wait for each connection. The thread of the first one runs them."""
_running: set[tuple[int, sqlite3.Connection]] = set()


def _forget_calls() -> None:
    """A child of `fork` has none of the threads that it would wait for."""
    global _lock
    _lock = RLock()
    _queues.clear()


os.register_at_fork(after_in_child=_forget_calls)


def _leave(connection: sqlite3.Connection, calls: list[_Call[Any]]) -> None:
    """Takes `calls` out of the queue. If they were first, the thread that is next takes over."""
    with _lock:
        queue = _queues.get(connection, [])
        rest = [call for call in queue if call not in calls]
        if not rest:
            _queues.pop(connection, None)
            return
        _queues[connection] = rest
        if rest[0] is not queue[0]:
            rest[0].wake.release()


def _run_batch(connection: sqlite3.Connection) -> None:
    with _lock:
        batch = _queues[connection][: 1 if get_ident() == main_thread().ident else None]
        for call in batch:
            call.is_taken = True

    def run() -> None:
        try:
            for call in batch:
                call.run(connection)
        finally:
            _leave(connection, batch)

    try:
        withhold(run)
        for call in batch:
            call.is_confirmed = True
    except Error as refusal:
        for call in batch:
            call.refusal = copy(refusal)
    finally:
        _leave(connection, batch)
        for call in batch[1:]:
            call.wake.release()


def transact(connection: sqlite3.Connection, body: Callable[[sqlite3.Connection], T]) -> T:
    """Calls `body(connection)` as one transaction, inside `withhold`.

    If `body` raises, nothing is written. Nor is it if `body` tries to end the transaction, as
    `with connection` and `executescript` do, which is an error. Threads may share a connection that
    is used for nothing else, which is fastest; `body` may then be called on any of those threads.
    """
    key = get_ident(), connection
    if key in _running:
        raise Error("a transaction cannot be started inside another on the same connection")
    call = _Call(body)
    try:
        _running.add(key)
        with _lock:
            queue = _queues.setdefault(connection, [])
            queue.append(call)
            is_first = len(queue) == 1
        if not is_first:
            call.wake.acquire()
        if not call.is_taken:
            _run_batch(connection)
        _running.discard(key)
    except BaseException:
        # If another thread has taken the call, that thread is first in the queue and stays so.
        _leave(connection, [call])
        _running.discard(key)
        call.failure = None
        raise
    return call.release()
