"""Running the program's code from inside the library."""

import atexit
import os
import threading
import time
from collections.abc import Callable, Generator
from typing import Any
from weakref import WeakSet

from ._library import raw_function
from ._lock import ReentrantLock

_note_exit = raw_function("tg_note_exit")

_PATIENCE_S = 10
"""How long an exit waits for other threads' bodies. One that is stuck must not keep it for ever."""


class Outcome:
    """What a body did. It must not come out before the mesh has confirmed it."""

    __slots__ = ("raised", "returned")

    def __init__(self) -> None:
        self.raised: BaseException | None = None
        self.returned: Any

    def release(self) -> Any:
        try:
            if self.raised is not None:
                raise self.raised
            return self.returned
        finally:
            # Its traceback holds this. A cycle would keep the body's cursors open.
            self.raised = None


def guarded(body: Callable[[Any], object], outcome: Outcome) -> Generator[bool, Any, None]:
    """A generator whose `send` calls `body`, and gives whether that returned.

    An exception cannot pass through C, and ctypes would drop it. A signal's handler can raise one
    on the way into a function, but this generator is resumed inside its `try`.
    """

    def steps() -> Generator[bool, Any, None]:
        try:
            try:
                argument = yield False
            except GeneratorExit:
                return
            outcome.returned = body(argument)
        except BaseException as error:
            outcome.raised = error
        yield outcome.raised is None

    waiting = steps()
    next(waiting)
    return waiting


class _Gates:
    """At its exit, Python ends a daemon thread where it is. In a body, it would keep the turn.

    So each thread holds its gate while it runs a body, and the exit takes them all. The library
    stops a thread that is ended above it all the same, which would otherwise abort the process.
    """

    def __init__(self) -> None:
        self.after_close: Callable[[], None] = lambda: None
        self.reset()

    def reset(self) -> None:
        self._own = threading.local()
        self._all: WeakSet[ReentrantLock] = WeakSet()
        self._joining = ReentrantLock()

    def own(self) -> ReentrantLock:
        gate: ReentrantLock | None = getattr(self._own, "gate", None)
        if gate is None:
            with self._joining:
                self._all.add(gate := ReentrantLock())
                self._own.gate = gate
        return gate

    def is_in_body(self) -> bool:
        gate = getattr(self._own, "gate", None)
        return bool(gate and gate._is_owned())

    def close(self) -> None:
        deadline = time.monotonic() + _PATIENCE_S
        try:
            self._joining.acquire()
            for gate in list(self._all):
                gate.acquire(timeout=max(deadline - time.monotonic(), 0))
        finally:
            _note_exit()
            self.after_close()


class _LastAtExit:
    """Closes the gates after every exit handler, since one may wait for another thread's body.

    `atexit` lets go of its handlers once all have run, just before daemon threads are ended.
    """

    is_exiting = False

    def note_exit(self) -> None:
        self.is_exiting = True

    def __del__(self) -> None:
        # `multiprocessing` lets go of them in a child too, which goes on.
        if self.is_exiting:
            gates.close()


gates = _Gates()
atexit.register(_LastAtExit().note_exit)
os.register_at_fork(after_in_child=gates.reset)
