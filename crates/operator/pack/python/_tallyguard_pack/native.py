"""Native libraries, loaded from copies in memory."""

import ctypes
import os
from typing import Any

from .files import ROOT, Files, libc

libc.dlopen.restype = ctypes.c_void_p
libc.dlerror.restype = ctypes.c_char_p

_DT_DEBUG = bytes([21])
"""A tag that the loader ignores in a library."""


class Libraries:
    def __init__(self, files: Files, libraries: dict[str, dict[str, Any]]) -> None:
        self._files = files
        self._libraries = libraries
        self._loaded: set[str] = set()

    def prepare(self, path: str, waiting: tuple[str, ...] = ()) -> str:
        """Loads all that a packed library links to, and returns a path from which it loads.

        That copy has no `RPATH` or `RUNPATH`, which may name a folder that the host can write.
        """
        name, copy = os.path.normpath(path).removeprefix(f"{ROOT}/"), self._files.real_path(path)
        if name in waiting:
            return copy
        if name not in self._libraries:
            raise OSError(f"{name} is no library that `tallyguard pack` could read")
        with open(copy, "r+b") as file:  # noqa: PTH123
            for tag in self._libraries[name]["searches"]:
                os.pwrite(file.fileno(), _DT_DEBUG, tag)
        for soname, packed in self._libraries[name]["needs"]:
            if soname in self._loaded:
                continue
            found = self.prepare(f"{ROOT}/{packed}", (*waiting, name)) if packed else soname
            if packed and name in self._all_needed_by(packed):
                _link_by_path(copy, soname, found)
            # `ctypes.CDLL` would refuse one that calls a function of the library that needs it.
            elif libc.dlopen(os.fsencode(found), os.RTLD_LAZY):
                self._loaded.add(soname)
            else:
                raise OSError(f"{name} needs {soname}: {os.fsdecode(libc.dlerror())}")
        return copy

    def _all_needed_by(self, library: str) -> list[str]:
        found = [library]
        for each in found:
            found += {it for _, it in self._libraries[each]["needs"] if it and it not in found}
        return found


def _link_by_path(copy: str, soname: str, path: str) -> None:
    """Libraries that need each other must load in one call, so the loader has to find them."""
    old, new = f"{soname}\0".encode(), f"{path}\0".encode()
    if len(new) > len(old):
        raise OSError(f"{soname} is in a circle of libraries, and so needs a longer SONAME")
    with open(copy, "r+b") as file:  # noqa: PTH123
        content = file.read()
        if old in content:
            file.seek(0)
            file.write(content.replace(old, new.ljust(len(old), b"\0")))
