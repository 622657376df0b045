"""Closures as SQL transactions.

Threads that share a connection take turns, and each runs its own closure. The VFS knows calls by
their thread, so a closure that ran on another would be hidden from the call round it.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from copy import copy
from threading import Lock, get_ident
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from ._errors import Error
from ._lock import ReentrantLock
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
        self.wake = Lock()
        """Released when the call's turn has come."""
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
            if self.failure is not None:
                raise self.failure
            return self.value
        finally:
            # The failure's traceback holds the call. A cycle would keep the body's cursors open,
            # and the connection on their old snapshot.
            self.failure = None


_locks: dict[int, ReentrantLock] = {}
"""One for each connection's queue, since a signal's handler may wait for its turn on another
connection while one is held. They go by address, and so keep no connection alive."""
_queues: dict[sqlite3.Connection, list[_Call[Any]]] = {}
"""The calls that wait for each connection. The first one has the turn."""
_running: set[tuple[int, sqlite3.Connection]] = set()


def _forget_calls() -> None:
    """A child of `fork` has none of the threads that it would wait for."""
    _locks.clear()
    _queues.clear()


os.register_at_fork(after_in_child=_forget_calls)


def _lock_of(connection: sqlite3.Connection) -> ReentrantLock:
    return _locks.setdefault(id(connection), ReentrantLock())


def _leave(connection: sqlite3.Connection, call: _Call[Any]) -> None:
    """Takes `call` out of the queue. If it was first, the next one has its turn."""
    with _lock_of(connection):
        queue = _queues.get(connection, [])
        rest = list(filter(lambda other: other is not call, queue))
        if not rest:
            _queues.pop(connection, None)
            return
        _queues[connection] = rest
        if rest[0] is not queue[0]:
            rest[0].wake.release()


def _take_turn(connection: sqlite3.Connection, call: _Call[Any]) -> None:
    """The turn ends before the wait for the mesh, so that the next closures share it."""

    def run() -> None:
        try:
            call.run(connection)
        finally:
            _leave(connection, call)

    try:
        # Its `BEGIN` confines the body to this connection.
        withhold(run, self_contained=True)
    except Error as refusal:
        call.failure = copy(refusal)
    finally:
        _leave(connection, call)


def transact(connection: sqlite3.Connection, body: Callable[[sqlite3.Connection], T]) -> T:
    """Calls `body(connection)` as one transaction, whose statements do not wait for the mesh.

    What it returns or raises is released as by `withhold`, and it must let nothing else out.
    If `body` raises, nothing is written. Nor is it if `body` tries to end the transaction, as
    `with connection` and `executescript` do, which is an error. Threads may share a connection that
    is used for nothing else. Statements on any other connection wait for the mesh.
    """
    key = get_ident(), connection
    if key in _running:
        raise Error("a transaction cannot be started inside another on the same connection")
    call = _Call(body)
    try:
        _running.add(key)
        with _lock_of(connection):
            queue = _queues.setdefault(connection, [])
            queue.append(call)
            is_first = len(queue) == 1
        if not is_first:
            call.wake.acquire()
        _take_turn(connection, call)
        _running.discard(key)
    except BaseException:
        _leave(connection, call)
        _running.discard(key)
        call.failure = None
        raise
    return call.release()
