"""Sends Python's lowest calls to the pack, if their path is in it.

Imports, `pathlib`, `importlib.resources` and the rest are built on these, and so work unchanged.
"""

import _ctypes
import _imp
import _io
import builtins
import ctypes
import io
import os
import posix
import sys
from collections.abc import Callable
from functools import update_wrapper, wraps
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

from .files import Files, is_packed
from .native import Libraries

Call = Callable[..., Any]


class Redirected:
    """Like a built-in function, and unlike a plain one, it does not become a method in a class."""

    def __init__(self, original: Call, packed: Call) -> None:
        self._original = original
        self._packed = packed
        update_wrapper(self, original)

    def __call__(self, *args: Any, **options: Any) -> Any:
        path = args[0] if args else options.get("path", options.get("file"))
        return (self._packed if is_packed(path) else self._original)(*args, **options)

    def __reduce__(self) -> str:
        return self._original.__name__


class AfterImport:
    """A finder that adapts one module, if the program ever imports it."""

    def __init__(self, name: str, adapt: Callable[[ModuleType], None]) -> None:
        self._name = name
        self._adapt = adapt

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name) if name == self._name else None
        if spec and spec.loader:
            run = spec.loader.exec_module

            def run_and_adapt(module: ModuleType) -> None:
                run(module)
                self._adapt(module)

            vars(spec.loader)["exec_module"] = run_and_adapt
        return spec


def _redirect(original: Call, packed: Call, *modules: ModuleType) -> None:
    redirected = Redirected(original, packed)
    for names in map(vars, modules):
        names.update({name: redirected for name, value in names.items() if value is original})
    for feature in ("dir_fd", "effective_ids", "fd", "follow_symlinks"):
        if original in (supported := getattr(os, f"supports_{feature}")):
            supported.add(redirected)


def redirect_files(files: Files) -> None:
    for name in ("access", "listdir", "listxattr", "open", "scandir", "stat"):
        _redirect(getattr(os, name), getattr(files, name), os, posix)
    _redirect(os.lstat, files.stat, os, posix)
    _redirect(io.open_code, files.open_code, io, _io)
    plain_open: Call = open

    def packed_open(*args: Any, opener: Call | None = None, **options: Any) -> Any:
        # A caller's own opener ends in `os.open`, which would come here too.
        return plain_open(*args[:7], opener=files.open, **options)

    _redirect(open, packed_open, builtins, io, _io)


def redirect_libraries(libraries: Libraries) -> None:
    create_dynamic = _imp.create_dynamic

    def redirect_loading(load: Call, *modules: ModuleType) -> None:
        def load_packed(path: Any, *flags: int) -> Any:
            return load(libraries.prepare(os.fsdecode(path)), *flags)

        _redirect(load, load_packed, *modules)

    def adapt_cffi(backend: Any) -> None:
        class FFI(backend.FFI):  # type: ignore[misc]
            def dlopen(self, path: Any, *flags: int) -> Any:
                real = libraries.prepare(os.fsdecode(path)) if is_packed(path) else path
                return super().dlopen(real, *flags)

        backend.FFI = FFI
        redirect_loading(backend.load_library, backend)

    def create_module(spec: ModuleSpec, *rest: Any) -> ModuleType:
        if not spec.origin or not is_packed(spec.origin):
            return create_dynamic(spec, *rest)
        try:
            copy = ModuleSpec(spec.name, spec.loader, origin=libraries.prepare(spec.origin))
        except OSError as error:
            raise ImportError(str(error), name=spec.name, path=spec.origin) from None
        copy.submodule_search_locations = spec.submodule_search_locations
        module = create_dynamic(copy, *rest)
        module.__file__ = spec.origin
        return module

    redirect_loading(_ctypes.dlopen, ctypes, _ctypes)
    sys.meta_path.insert(0, AfterImport("_cffi_backend", adapt_cffi))
    vars(_imp)["create_dynamic"] = create_module


def redirect_ssl(files: Files) -> None:
    """OpenSSL opens certificates by itself."""

    def real(value: Any) -> Any:
        return files.real_path(value) if is_packed(value) else value

    def with_real_paths(method: Call) -> Call:
        @wraps(method)
        def call(*args: Any, **options: Any) -> Any:
            return method(*map(real, args), **{name: real(it) for name, it in options.items()})

        return call

    def adapt(ssl: ModuleType) -> None:
        for name in ("load_cert_chain", "load_verify_locations"):
            setattr(ssl.SSLContext, name, with_real_paths(getattr(ssl.SSLContext, name)))

    sys.meta_path.insert(0, AfterImport("ssl", adapt))
