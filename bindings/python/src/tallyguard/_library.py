"""The C library, as `tallyguard.h` declares it."""

import ctypes
import os
from collections.abc import Callable
from ctypes import POINTER, c_bool, c_char, c_char_p, c_int, c_size_t, c_uint64, c_void_p
from importlib import resources
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from pathlib import Path
from types import ModuleType
from typing import Any

from ._errors import Error, volume_error

Data = bytes | bytearray | memoryview | str
"""A key or a value. Text is stored as UTF-8."""

_MFD_CLOEXEC = 1


class RawError(ctypes.Structure):
    _fields_ = (
        ("code", c_int),
        ("in_doubt", c_bool),
        ("fatal", c_bool),
        ("exit_code", ctypes.c_uint8),
        ("name", c_char * 32),
        ("message", c_char * 512),
        ("rolled_back", c_bool),
        ("sqlite_code", c_int),
    )

    def exception(self) -> Error:
        flags = self.in_doubt, self.rolled_back, self.fatal
        return volume_error(self.name.decode(), self.message.decode(), self.exit_code, *flags)


new_bytes: Callable[[int, int], bytes] = ctypes.PYFUNCTYPE(
    ctypes.py_object, c_void_p, ctypes.c_ssize_t
)(("PyBytes_FromStringAndSize", ctypes.pythonapi))


class Bytes(ctypes.Structure):
    _fields_ = (("data", c_void_p), ("length", c_size_t))

    def copy(self) -> bytes:
        # `ctypes.string_at` takes its length as an `int`, and would cut it at 32 bits.
        return new_bytes(self.data, self.length)

    def take(self) -> bytes:
        try:
            return self.copy()
        finally:
            _free_bytes(self)

    def take_if_any(self) -> bytes | None:
        return self.take() if self.data else None


def memory_file(name: str, content: bytes) -> int:
    """The descriptor of a file that is on no disk."""
    # Portable builds of Python, such as conda's, have no `os.memfd_create`.
    file: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if file < 0:
        raise OSError(ctypes.get_errno(), f"no memory file could be made for {name}")
    with os.fdopen(file, "wb", closefd=False) as opened:
        opened.write(content)
    return file


def _load() -> ctypes.CDLL:
    packaged = resources.files(__package__) / "libtallyguard.so"
    if isinstance(packaged, Path):
        return ctypes.CDLL(str(packaged))
    # The package is in an archive. A copy in a temporary file would be the host's to replace.
    # The copy stays open, because the loader knows each library by its path.
    copy = memory_file("libtallyguard.so", packaged.read_bytes())
    return ctypes.CDLL(f"/proc/self/fd/{copy}")


_library = _load()


def load_extension(name: str) -> ModuleType:
    """The same library as a module of Python's, so that it knows the same volume."""
    loader = ExtensionFileLoader(name, _library._name)
    module = loader.create_module(ModuleSpec(name, loader, origin=loader.path))
    loader.exec_module(module)
    return module


def raw_function(name: str, *parameters: Any, blocks: bool = False) -> Callable[..., int]:
    """The library's function as it is. Unless it `blocks`, it keeps the GIL: a busy program would
    lose far more time in getting that back than the call takes."""
    prototype = ctypes.CFUNCTYPE if blocks else ctypes.PYFUNCTYPE
    raw: Callable[..., int] = prototype(c_int, *parameters)((name, _library))
    return raw


_free_bytes = raw_function("tg_bytes_free", POINTER(Bytes))


def function(name: str, *parameters: Any) -> Callable[..., None]:
    """The library's function, which takes `parameters` and raises its error."""
    raw = _library[name]
    raw.argtypes = (*parameters, POINTER(RawError))

    def call(*arguments: object) -> None:
        error = RawError()
        if raw(*arguments, error):
            raise error.exception()

    return call


def file_function(name: str, *parameters: Any) -> Callable[..., None]:
    """Like `function`, but raises the disk's refusal as a file of Python's would."""
    prototype = ctypes.CFUNCTYPE(c_int, *parameters, POINTER(RawError), use_errno=True)
    raw = prototype((name, _library))

    def call(*arguments: object) -> None:
        error = RawError()
        if raw(*arguments, error):
            if error.name == b"io" and not error.fatal:
                raise OSError(number := ctypes.get_errno(), os.strerror(number))
            raise error.exception()

    return call


def ending(wait: Callable[..., None], handle: c_void_p) -> Error:
    """The error with which `wait` always returns."""
    try:
        wait(handle)
    except Error as error:
        return error
    raise AssertionError("an instance ends with an error")


def releaser(name: str) -> Callable[[c_void_p], None]:
    """One of the library's functions that free a handle."""
    raw = _library[name]
    raw.argtypes, raw.restype = (c_void_p,), None
    return raw


def as_bytes(data: Data) -> bytes:
    if isinstance(data, bytes):
        return data
    # Unlike `bytes`, `memoryview` refuses a number.
    return data.encode() if isinstance(data, str) else memoryview(data).tobytes()


def sized(data: Data) -> tuple[bytes, int]:
    """The two arguments that stand for `data` in C."""
    encoded = as_bytes(data)
    return encoded, len(encoded)


def as_counter(number: int) -> int:
    """ctypes would drop the bits that do not fit, and so name another state."""
    if not 0 <= number < 1 << 64:
        raise OverflowError(f"{number} is not a counter")
    return number


def as_unsigned(number: int, bits: int) -> int:
    """ctypes would drop the bits that do not fit."""
    if not 0 <= number < 1 << bits:
        raise OverflowError(f"{number} does not fit in {bits} unsigned bits")
    return number


def as_c_string(text: str) -> bytes:
    if "\0" in text:
        raise ValueError("a name cannot have a zero byte")
    return text.encode()


HANDLE = c_void_p
DATA = (c_char_p, c_size_t)
COUNTER = POINTER(c_uint64)
ERROR = POINTER(RawError)
