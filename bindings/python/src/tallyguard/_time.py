"""Lockouts and sliding limits, on time that no host can hurry."""

import weakref
from collections.abc import Callable
from ctypes import POINTER, c_char_p, c_uint32, c_uint64
from typing import NamedTuple

from ._errors import Limited, after_a_write
from ._library import DATA, HANDLE, Data, as_c_string, as_unsigned, function, releaser, sized
from ._volume import Volume

_Pair = c_uint64 * 2

_new_lockout = function("tg_lockout_new", HANDLE, c_char_p, c_uint32, c_uint32, POINTER(HANDLE))
_charge = function("tg_lockout_charge", HANDLE, *DATA, _Pair)
_reset = function("tg_lockout_reset", HANDLE, *DATA)
_free_lockout = releaser("tg_lockout_free")
_new_limit = function("tg_limit_new", HANDLE, c_char_p, c_uint64, c_uint32, POINTER(HANDLE))
_spend = function("tg_limit_spend", HANDLE, *DATA, c_uint64, _Pair)
_free_limit = releaser("tg_limit_free")
_query_time = function("tg_query_time", _Pair)


def _remaining_after(spend: Callable[..., None], *arguments: object) -> int:
    allowance = _Pair()
    try:
        spend(*arguments, allowance)
    except Limited as limited:
        limited.retry_after = allowance[1]
        raise
    return int(allowance[0])


class Lockout:
    """Allows each account `attempts`, and then none until `seconds` have surely passed."""

    def __init__(self, volume: Volume, name: str, *, attempts: int, seconds: int) -> None:
        """`name` keeps its records apart from those of the volume's other lockouts."""
        self._handle = HANDLE()
        numbers = as_unsigned(attempts, 32), as_unsigned(seconds, 32)
        _new_lockout(volume._handle, as_c_string(name), *numbers, self._handle)
        weakref.finalize(self, _free_lockout, self._handle)

    def attempt(self, account: Data, is_right: Callable[[], bool]) -> bool:
        """Spends an attempt, calls `is_right` once that is acked, and restores the budget if so.

        Raises `Limited`, and does not call `is_right`, if the account is locked.
        Any failure of the volume after the charge is in doubt, even one inside `is_right`.
        """
        self.charge(account)
        with after_a_write():
            if not isinstance(verdict := is_right(), bool):
                # A coroutine, for one, would count as true.
                raise TypeError("is_right must return True or False")
            if verdict:
                self.reset(account)
        return verdict

    def charge(self, account: Data) -> int:
        """The first half of `attempt`. Returns the attempts that remain."""
        return _remaining_after(_charge, self._handle, *sized(account))

    def reset(self, account: Data) -> None:
        """Restores the account's attempts, and deletes its record."""
        _reset(self._handle, *sized(account))


class SlidingLimit:
    """Allows each account `limit` within any `seconds`."""

    def __init__(self, volume: Volume, name: str, *, limit: int, seconds: int) -> None:
        """`name` keeps its records apart from those of the volume's other limits."""
        self._handle = HANDLE()
        numbers = as_unsigned(limit, 64), as_unsigned(seconds, 32)
        _new_limit(volume._handle, as_c_string(name), *numbers, self._handle)
        weakref.finalize(self, _free_limit, self._handle)

    def spend(self, account: Data, amount: int = 1) -> int:
        """Returns what is left once the spend is acked, or raises `Limited` and spends nothing."""
        return _remaining_after(_spend, self._handle, *sized(account), as_unsigned(amount, 64))


class TimeBounds(NamedTuple):
    """Seconds since 1970."""

    lower: int
    """It is at least this late now."""
    upper: int
    """It was at most this late when the query began."""


def query_time() -> TimeBounds:
    """Asks the manifest's time servers now. Raises `Unavailable` if too few answer."""
    bounds = _Pair()
    _query_time(bounds)
    return TimeBounds(*bounds)
