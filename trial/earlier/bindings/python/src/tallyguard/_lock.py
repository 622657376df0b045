"""A lock that a signal's exception cannot leave held."""

import _thread
import threading
from typing import Any


class ReentrantLock(_thread.RLock):  # type: ignore[misc]
    """Python 3.14 runs handlers between a native `__enter__` and its block, but not after this one.

    Put no comprehension with a filter in the block. Python 3.13 does not cover its jump.
    """

    __slots__ = ()

    def __new__(cls) -> Any:
        # Under gevent `threading` makes locks that a greenlet owns. A native one would admit all.
        lock = threading.RLock()
        return super().__new__(cls) if type(lock) is _thread.RLock else lock

    def __enter__(self) -> bool:  # type: ignore[override]
        # A handler would run after a plain call.
        (is_held,) = map(self.acquire, (True,))
        return is_held
