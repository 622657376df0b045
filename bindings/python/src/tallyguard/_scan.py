"""What scans take and give."""

import ctypes
import struct
from collections.abc import Callable, Iterator
from ctypes import POINTER, c_char, c_char_p, c_size_t, c_void_p
from typing import Any, NamedTuple

from ._library import Data, raw_function, sized

PAGE_KEYS = 1000
"""The most keys in a page, unless the caller says otherwise."""

_PAIR = struct.Struct("PNPN")
"""A `tg_pair`: the address and the length of a key, and of its value."""
_PAIRS_AT_ONCE = 4096


class Page(NamedTuple):
    """The first keys of a range, as they were at one point."""

    items: dict[bytes, bytes]
    """In byte order."""
    next: bytes | None
    """The `start` of the next page, or None if this is the last."""


def items_of(page_from: Callable[[Data], Page], start: Data) -> Iterator[tuple[bytes, bytes]]:
    following: Data | None = start
    while following is not None:
        page, following = page_from(following)
        yield from page.items()


class Range(ctypes.Structure):
    _fields_ = (
        ("prefix", c_char_p),
        ("prefix_length", c_size_t),
        ("start", c_char_p),
        ("start_length", c_size_t),
        ("end", c_char_p),
        ("end_length", c_size_t),
    )


def page_arguments(prefix: Data, start: Data, end: Data | None, limit: int) -> tuple[Range, int]:
    """The two arguments that stand for a page in C, whose `size_t` cannot hold every number."""
    keys = Range(*sized(prefix), *sized(start), *(() if end is None else sized(end)))
    return keys, min(max(limit, 0), 1 << 31)


class Pairs(ctypes.Structure):
    _fields_ = (("items", c_void_p), ("count", c_size_t))

    def take(self) -> dict[bytes, bytes]:
        # Slicing a pointer takes a tenth of the time of reading each pair as a structure.
        base, found = self.items, {}
        memory: Any = ctypes.cast(base, POINTER(c_char))
        size, step = self.count * _PAIR.size, _PAIRS_AT_ONCE * _PAIR.size
        try:
            for at in range(0, size, step):
                pairs = _PAIR.iter_unpack(memory[at : min(at + step, size)])
                for key, key_length, value, value_length in pairs:
                    key, value = key - base, value - base
                    found[memory[key : key + key_length]] = memory[value : value + value_length]
            return found
        finally:
            _free(self)


_free = raw_function("tg_pairs_free", POINTER(Pairs), blocks=True)
