"""Atomic writes with conditions."""

import ctypes
from ctypes import c_char_p, c_size_t, c_uint32
from typing import Self

from ._library import Data, sized

_PUT, _DELETE, _EXPECT, _EXPECT_ABSENT = 1, 2, 3, 4


class Step(ctypes.Structure):
    _fields_ = (
        ("kind", c_uint32),
        ("key", c_char_p),
        ("key_length", c_size_t),
        ("value", c_char_p),
        ("value_length", c_size_t),
    )


class Batch:
    """Writes and conditions for `Volume.apply`. Each step sees the writes of those before it."""

    def __init__(self) -> None:
        self._steps: list[Step] = []

    def put(self, key: Data, value: Data) -> Self:
        return self._add(_PUT, key, value)

    def delete(self, key: Data) -> Self:
        return self._add(_DELETE, key, b"")

    def expect(self, key: Data, value: Data | None) -> Self:
        """Requires that `key` holds exactly `value`, or is absent if that is None."""
        if value is None:
            return self._add(_EXPECT_ABSENT, key, b"")
        return self._add(_EXPECT, key, value)

    def _add(self, kind: int, key: Data, value: Data) -> Self:
        self._steps.append(Step(kind, *sized(key), *sized(value)))
        return self


def steps_of(batch: Batch) -> tuple["ctypes.Array[Step]", int]:
    """The two arguments that stand for `batch` in C."""
    return (Step * len(batch._steps))(*batch._steps), len(batch._steps)
