"""Talking to a sample program without waiting for each answer."""

from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path
from queue import SimpleQueue
from threading import Thread

from harness import Guest

LINES_AT_ONCE = 64


def exchange(program: Guest, lines: Iterable[str]) -> Iterator[str]:
    """Gives each line's answer."""
    sent: SimpleQueue[int] = SimpleQueue()

    def send() -> None:
        rest = iter(lines)
        while some := list(islice(rest, LINES_AT_ONCE)):
            sent.put(len(some))
            assert program.process.stdin
            program.process.stdin.write("\n".join(some) + "\n")
        sent.put(0)

    Thread(target=send, daemon=True).start()
    for count in iter(sent.get, 0):
        for _ in range(count):
            yield program.receive()


def peak_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
