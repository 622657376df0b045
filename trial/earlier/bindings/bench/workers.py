"""The program that each interface is timed through, which runs as an enclave.

A worker answers each line `COMMAND COUNT REST` with the nanoseconds that each call took:

    put, get        COUNT calls, with a value of REST bytes
    await-put, -get the same under `asyncio`, in Python only
    sealed, plain   opens the database REST (COUNT is 0)
    sql             COUNT runs of the statement REST, each its own transaction
    await-sql       the same under `asyncio`, in Python only, with no parameters
    load            COUNT runs of the statement REST by `executemany`, in one transaction and time
    each, stage     the same, by a call of `execute` or `stage` for each
    closure         the same, by a call for each in a closure

A plain database has no `stage` or closure, and takes both for `each`.
A statement's first parameter gets a new number at each run. A second gets a blob of 64 KiB.
"""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median

from harness import CHECKOUT, Guest, Mesh, Program, build_c, build_python

RELEASE = CHECKOUT / "target/release"
HERE = CHECKOUT / "bindings/bench"
MIB = 1 << 20
SCHEMA = "sql 1 CREATE TABLE t (k INTEGER PRIMARY KEY, n, v)"
# A row's bytes differ from its neighbours', and are cheap to make.
INSERT = "INSERT INTO t (n, v) VALUES (?1, printf('%{}d', ?1))"
BLOBS = "INSERT INTO t (n, v) VALUES (?1, ?2)"

Burst = Callable[[], list[float]]


def times_ms(worker: Guest, *commands: str) -> list[float]:
    """Runs the commands, and gives the times of the last."""
    for command in commands:
        answer = worker.ask(command)
        assert worker.process.poll() is None, command
    return [int(nanoseconds) / 1e6 for nanoseconds in answer.split()]


def medians(bursts: list[Burst], rounds: int) -> list[float]:
    samples: list[list[float]] = [[] for _ in bursts]
    for turn in range(rounds):
        for place in range(len(bursts)):
            index = (turn + place) % len(bursts)
            samples[index] += bursts[index]()
    return [median(times) for times in samples]


def print_heading(title: str, *columns: str) -> None:
    print(f"\n{title}\n\n| {' | '.join(columns)} |\n{'|---' * len(columns)}|")


def print_row(label: str, times: list[float]) -> None:
    """Gives each time after the first as a multiple of the first, too."""
    others = [f"{time:.3g} ({time / times[0]:.2f})" for time in times[1:]]
    print(f"| {label} | {times[0]:.3g} | {' | '.join(others)} |", flush=True)


class Workers:
    def __init__(self, mesh: Mesh) -> None:
        self.mesh = mesh
        self.programs: dict[str, Program] = {
            "Rust": [RELEASE / "examples/timing_worker"],
            "C": [build_c(HERE / "worker.c", mesh.folder / "worker")],
            "Python": build_python(HERE / "worker.py", mesh.folder / "worker.pyz"),
        }

    @contextmanager
    def worker(self, language: str) -> Iterator[Guest]:
        """A worker on a new volume, whose files are removed afterwards."""
        with tempfile.TemporaryDirectory(dir=self.mesh.folder) as disk:
            worker = self.mesh.launch(self.programs[language], Path(disk).name)
            yield worker
            assert worker.finish() == 0

    def plain(self) -> str:
        return f"plain 0 {self.mesh.folder}/plain.db"

    def remove_plain(self) -> None:
        (self.mesh.folder / "plain.db").unlink()
