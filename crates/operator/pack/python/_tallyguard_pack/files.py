"""The pack's files, read from its sealed copy. Each method answers for its namesake in `os`."""

import ctypes
import errno
import io
import os
import stat
import time
from collections.abc import Iterator
from typing import Any, Self

ROOT = "/proc/tallyguard"
"""Nobody can make this folder. So a call that is not redirected fails, and reads no host's file."""

Node = dict[str, "Node"] | list[int]
"""A folder's entries, or a file's offset and size."""

libc = ctypes.CDLL(None, use_errno=True)

_MFD_CLOEXEC = 1


def is_packed(path: object) -> bool:
    is_path = isinstance(path, str | bytes | os.PathLike)
    return is_path and f"{os.fsdecode(path)}/".startswith(f"{ROOT}/")  # type: ignore[arg-type]


def _error(number: int, path: Any) -> OSError:
    return OSError(number, os.strerror(number), os.fspath(path))


class Files:
    def __init__(self, pack: int, tree: Node) -> None:
        self._pack = pack
        self._tree = tree
        self._copies: dict[int, str] = {}
        # A pack holds no dates, so that it is reproducible. With one fixed date, a browser would
        # keep an earlier release's files.
        self._date = time.time_ns()

    def _find(self, path: Any) -> Node:
        trail = [self._tree]
        for part in os.fsdecode(path).removeprefix(ROOT).split("/"):
            folder = trail[-1]
            if not isinstance(folder, dict):
                raise _error(errno.ENOTDIR, path)
            if part in folder:
                trail.append(folder[part])
            elif part == ".." and len(trail) > 1:
                trail.pop()
            elif part not in ("", "."):
                raise _error(errno.ENOENT, path)
        return trail[-1]

    def _extent(self, path: Any) -> list[int]:
        node = self._find(path)
        if isinstance(node, dict):
            raise _error(errno.EISDIR, path)
        return node

    def stat(self, path: Any, **_options: Any) -> os.stat_result:
        node = self._find(path)
        if isinstance(node, dict):
            mode, size = stat.S_IFDIR | 0o755, 0
        else:
            mode, size = stat.S_IFREG | 0o644, node[1]
        date = self._date
        further: dict[str, float] = {"st_blksize": 4096, "st_blocks": -(-size // 512), "st_rdev": 0}
        for kind in "amc":
            further |= {f"st_{kind}time": date / 10**9, f"st_{kind}time_ns": date}
        return os.stat_result((mode, id(node), 0, 1, 0, 0, size, *[date // 10**9] * 3), further)

    def access(self, path: Any, mode: int, **_options: Any) -> bool:
        try:
            allowed = os.R_OK | os.X_OK if isinstance(self._find(path), dict) else os.R_OK
        except OSError:
            return False
        return not mode & ~allowed

    def listxattr(self, path: Any, **_options: Any) -> list[str]:
        self._find(path)
        return []

    def listdir(self, path: Any) -> list[Any]:
        node = self._find(path)
        if not isinstance(node, dict):
            raise _error(errno.ENOTDIR, path)
        return list(map(os.fsencode, node) if isinstance(os.fspath(path), bytes) else node)

    def scandir(self, path: Any) -> "Entries":
        return Entries(Entry(self, path, name) for name in self.listdir(path))

    def open(self, path: Any, flags: int, mode: int = 0, **_options: Any) -> int:
        """A copy in memory, which only this process can reach."""
        if flags & (os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC):
            raise _error(errno.EROFS, path)
        offset, size = self._extent(path)
        try:
            return self._copy(path, offset, size)
        except OSError as error:
            # The host can cause this, and many readers take an `OSError` for a missing file.
            raise MemoryError(f"no room for a copy of {path}: {error.strerror}") from error

    def _copy(self, path: Any, offset: int, size: int) -> int:
        # Portable builds of Python, such as conda's, have no `os.memfd_create`.
        copy: int = libc.memfd_create(os.fsencode(path)[-200:], _MFD_CLOEXEC)
        if copy < 0:
            raise _error(ctypes.get_errno(), path)
        try:
            while size:
                sent = os.sendfile(copy, self._pack, offset, size)
                if not sent:
                    raise _error(errno.EIO, path)
                offset, size = offset + sent, size - sent
            os.lseek(copy, 0, os.SEEK_SET)
        except BaseException:
            os.close(copy)
            raise
        return copy

    def open_code(self, path: str) -> io.BytesIO:
        offset, size = self._extent(path)
        return io.BytesIO(os.pread(self._pack, size, offset))

    def real_path(self, path: Any) -> str:
        """A path that native code can open. It lasts, since the loader knows a library by it."""
        offset, _ = self._extent(path)
        if offset not in self._copies:
            self._copies.setdefault(offset, f"/proc/self/fd/{self.open(path, os.O_RDONLY)}")
        return self._copies[offset]


class Entry:
    """Like `os.DirEntry`."""

    def __init__(self, files: Files, folder: Any, name: Any) -> None:
        self.name = name
        self.path = os.path.join(folder, name)  # noqa: PTH118
        self._stat = files.stat(self.path)

    def __fspath__(self) -> Any:
        return self.path

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        return self._stat

    def inode(self) -> int:
        return self._stat.st_ino

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return stat.S_ISDIR(self._stat.st_mode)

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return not self.is_dir()

    def is_symlink(self) -> bool:
        return False

    is_junction = is_symlink


class Entries(Iterator[Entry]):
    """Like what `os.scandir` returns."""

    def __init__(self, entries: Iterator[Entry]) -> None:
        self._entries = entries

    def __next__(self) -> Entry:
        return next(self._entries)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._entries = iter(())
