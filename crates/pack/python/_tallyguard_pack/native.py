"""Native libraries, loaded from copies in memory."""

import ctypes
import os

from .files import ROOT, Files, libc

libc.dlopen.restype = ctypes.c_void_p
libc.dlerror.restype = ctypes.c_char_p


class Libraries:
    def __init__(self, files: Files, needs: dict[str, list[str]]) -> None:
        self._files = files
        self._needs = needs
        self._loaded: set[str] = set()

    def prepare(self, path: str, waiting: tuple[str, ...] = ()) -> str:
        """Loads all that a packed library links to, and returns a path from which it loads.

        The system's libraries are among those. Left to itself, the loader would look for them in
        the library's `RPATH`, which may name a folder that the host can write.
        """
        name = os.path.normpath(path).removeprefix(f"{ROOT}/")
        if name in waiting:
            raise OSError(f"packed libraries cannot link to each other in a circle: {waiting}")
        for needed in self._needs.get(name, ()):
            if needed in self._loaded:
                continue
            found = self.prepare(f"{ROOT}/{needed}", (*waiting, name)) if "/" in needed else needed
            # `ctypes.CDLL` would refuse one that calls a function of the library that needs it.
            if not libc.dlopen(os.fsencode(found), os.RTLD_LAZY):
                raise OSError(f"{name} needs {needed}: {os.fsdecode(libc.dlerror())}")
            self._loaded.add(needed)
        return self._files.real_path(path)
