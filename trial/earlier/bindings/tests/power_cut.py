"""What Linux would have put on the disk, worked out from the syncs that failing_disk.c prints."""

import os
import shutil
import subprocess
from collections import defaultdict
from contextlib import suppress
from itertools import zip_longest
from pathlib import Path


def identity(path: Path) -> str:
    """A file's inode and its time of birth, since inodes are used again."""
    return subprocess.check_output(["stat", "-L", "--printf=%i-%.9W", path], text=True)


class Disk:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.has_failed = False
        self._names: dict[str, set[str]] = defaultdict(set)
        self._durable: dict[str, bytes] = defaultdict(bytes)
        self._clean: dict[str, bytes] = defaultdict(bytes)

    def follow(self, output: str) -> list[str]:
        """Takes a program's output, and returns the lines that are not about syncs."""
        lines = output.splitlines()
        for _, outcome, kind, file, *contents in (it.split() for it in lines if it[:5] == "sync "):
            self.has_failed |= outcome == "failed"
            if kind == "file":
                self._write_back(file, bytes.fromhex("".join(contents)), outcome == "done")
            elif outcome == "done":
                self._names[file] = set(contents)
        return [line for line in lines if line[:5] != "sync "]

    def _write_back(self, file: str, cached: bytes, succeeds: bool) -> None:
        """Only changed bytes are written, and they count as clean afterwards even if that fails."""
        if succeeds:
            places = zip_longest(cached, self._clean[file], self._durable[file], fillvalue=0)
            written = bytes(new if new != clean else old for new, clean, old in places)
            self._durable[file] = written[: len(cached)]
        self._clean[file] = cached

    def evict(self) -> None:
        """Drops the clean pages from the cache, so that reads give what the disk holds."""
        for path in self.root.iterdir():
            with suppress(FileNotFoundError), path.open("r+b") as opened:
                file = identity(Path(f"/proc/{os.getpid()}/fd/{opened.fileno()}"))
                clean, durable = self._clean[file], self._durable[file]
                for at, (cached, was) in enumerate(zip(opened.read(), clean, strict=False)):
                    held = durable[at : at + 1] or b"\0"
                    if cached == was != held[0]:
                        os.pwrite(opened.fileno(), held, at)
                self._clean[file] = durable

    def cut_power(self, directory: Path | None = None) -> None:
        """Leaves only the names and bytes that are durable."""
        directory = directory or self.root
        names = self._names[identity(directory)]
        for path in directory.iterdir():
            if path.name not in names:
                (shutil.rmtree if path.is_dir() else Path.unlink)(path)
            elif path.is_dir():
                self.cut_power(path)
            else:
                file = identity(path)
                self._clean[file] = self._durable[file]
                path.write_bytes(self._durable[file])
