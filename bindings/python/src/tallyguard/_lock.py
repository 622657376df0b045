"""A lock that a signal's exception cannot leave held."""

import _thread


class ReentrantLock(_thread.RLock):  # type: ignore[misc]
    """Python 3.14 runs handlers between a native `__enter__` and its block, but not after this one.

    Put no comprehension with a filter in the block. Python 3.13 does not cover its jump.
    """

    __slots__ = ()

    def __enter__(self) -> bool:  # type: ignore[override]
        # A handler would run after a plain call.
        (is_held,) = map(self.acquire, (True,))
        return is_held
