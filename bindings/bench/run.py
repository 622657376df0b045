"""Times each interface against a `dev` mesh, and prints a Markdown table for each part.

Every interface has a worker, which runs as an enclave. The things that are compared take turns in
short bursts, so that they meet the same noise. Files go under TMPDIR, which must be on the disk
that is to be measured.

A worker answers each line `COMMAND COUNT REST` with the nanoseconds that each call took:

    put, get        COUNT calls, with a value of REST bytes
    sealed, plain   opens the database REST (COUNT is 0); Rust also has `pipelined`
    sql             COUNT runs of the statement REST, each its own transaction
    load            COUNT runs of the statement REST, as one transaction and one time
    list            the same from Python, with the parameters in a list

A statement's first parameter gets a new number at each run. A second gets a blob of 64 KiB.
"""

import argparse
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from statistics import median
from time import perf_counter

from callers import time_callers, time_connections, time_frameworks
from harness import CHECKOUT, SPEEDTEST, Guest, Mesh, Program, build_c, build_python, dev_mesh

RELEASE = CHECKOUT / "target/release"
HERE = Path(__file__).parent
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


class Bench:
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

    def calls(self) -> None:
        print_heading("Median ms, and times Rust's", "Call", *self.programs)
        with self.worker("Rust") as rust, self.worker("C") as c, self.worker("Python") as python:
            for size, rounds in ((16, 300), (4096, 300), (MIB, 60)):
                for call in ("put", "get"):
                    command = f"{call} 10 {size}"
                    bursts: list[Burst] = [
                        partial(times_ms, it, command) for it in (rust, c, python)
                    ]
                    print_row(f"{call}, {size:,} bytes", medians(bursts, rounds))

    def callers(self) -> None:
        time_callers(self.mesh)

    def connections(self) -> None:
        time_connections(self.mesh)

    def frameworks(self) -> None:
        time_frameworks(self.mesh)

    def rows(self) -> None:
        commits, reads = [], []
        for language, mode in [*((it, "sealed") for it in self.programs), ("Rust", "pipelined")]:
            for mib in (1, 200):
                label = f"{language}{', pipelined' * (mode == 'pipelined')}, {mib} MiB"
                with self.worker(language) as worker:
                    commit, read = self.time_rows(worker, f"{mode} 0 db", mib)
                self.remove_plain()
                commits.append((label, commit))
                reads.append((label, read))
        print_heading("Median ms, and times a put's", "Database", "Put", "Commit", "Plain commit")
        for row in commits:
            print_row(*row)
        print_heading("Median ms, and times a get's", "Database", "Get", "Select", "Plain select")
        for row in reads:
            print_row(*row)

    def time_rows(self, worker: Guest, sealed: str, mib: int) -> tuple[list[float], list[float]]:
        count = mib * MIB // 1024
        for database in (sealed, self.plain()):
            times_ms(worker, database, SCHEMA, *[f"load {count // 8} {INSERT.format(1000)}"] * 8)
        where = f"WHERE k = 1 + ?1 * 7919 % {count}"
        results = []
        for call, sql in (
            ("put", f"UPDATE t SET n = -?1 {where}"),
            ("get", f"SELECT v FROM t {where}"),
        ):
            # The first statement on a connection also reads the schema.
            statements = (f"sql 1 {sql}", f"sql 20 {sql}")
            bursts: list[Burst] = [
                partial(times_ms, worker, f"{call} 20 100"),
                partial(times_ms, worker, sealed, *statements),
                partial(times_ms, worker, self.plain(), *statements),
            ]
            results.append(medians(bursts, 50))
        return results[0], results[1]

    def loads(self) -> None:
        print_heading("Median ms, and times plain SQLite's", "Load", "Plain", "Sealed")
        for label, size, count, transactions in (
            ("10,000 rows of 100 bytes", 100, 10_000, 1),
            ("400,000 rows of 100 bytes", 100, 400_000, 1),
            ("1,600,000 rows of 100 bytes, in 16 commits", 100, 100_000, 16),
            ("750 rows of 64 KiB", 1 << 16, 750, 1),
            ("3,200 rows of 64 KiB, in 16 commits", 1 << 16, 200, 16),
        ):
            for language in self.programs:
                load = partial(self.time_load, language, size, count, transactions)
                bursts: list[Burst] = [partial(load, self.plain()), partial(load, "sealed 0 db")]
                rounds = 21 if count * size < 2 * MIB else 5
                print_row(f"{label}, {language}", medians(bursts, rounds))

    def time_load(self, language: str, size: int, count: int, commits: int, db: str) -> list[float]:
        load = f"load {count} {BLOBS if size > 1000 else INSERT.format(size)}"
        with self.worker(language) as worker:
            times_ms(worker, db, "sql 1 PRAGMA synchronous = FULL", SCHEMA)
            total = sum(times_ms(worker, load)[0] for _ in range(commits))
        if db == self.plain():
            self.remove_plain()
        return [total]

    def keyed(self) -> None:
        """Loads whose every row is checked against the keys that the table already has."""
        print_heading("Median µs a row, and times plain SQLite's", "Load", "Plain", "Sealed")
        for label, language, mode, count, rows in (
            ("A statement for each row", "Rust", "sealed", 1000, 1),
            ("100 rows a statement", "Rust", "sealed", 500, 100),
            ("In a closure", "Rust", "pipelined", 100_000, 1),
            (
                "Python's `executemany` in a self-contained `withhold`",
                "Python",
                "sealed",
                100_000,
                1,
            ),
        ):
            values = ", ".join(f"(?1 * 100 + {row}, printf('%100d', ?1))" for row in range(rows))
            command = "list" if language == "Python" else "load"
            load = f"{command} {count} INSERT INTO t (k, v) VALUES {values}"
            with self.worker(language) as worker:
                databases = (self.plain(), f"{mode} 0 db")
                for database in databases:
                    times_ms(worker, database, SCHEMA, "sql 1 INSERT INTO t (k) VALUES (0)")
                bursts: list[Burst] = [partial(times_ms, worker, it, load) for it in databases]
                print_row(label, [ms * 1000 / count / rows for ms in medians(bursts, 5)])
            self.remove_plain()

    def speedtest1(self) -> None:
        folder, options = self.mesh.folder, ["--size", "10", "--verify"]
        plain = build_c(SPEEDTEST / "speedtest1.c", folder / "plain")
        sealed = build_c(HERE.parent / "sealed_speedtest1.c", folder / "sealed", f"-I{SPEEDTEST}")

        def seconds(command: Program) -> list[float]:
            start = perf_counter()
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            return [perf_counter() - start]

        bursts: list[Burst] = [
            partial(seconds, [plain, *options, folder / "speedtest1.db"]),
            partial(seconds, self.mesh.command([sealed, "--", *options, "db"], "speedtest1")),
        ]
        print_heading("Median seconds", "", "Plain", "Sealed")
        print_row("`speedtest1 --size 10`", medians(bursts, 3))


def main() -> None:
    parts = (
        "calls",
        "callers",
        "connections",
        "frameworks",
        "rows",
        "loads",
        "keyed",
        "speedtest1",
    )
    parser = argparse.ArgumentParser(description="Times each interface against a dev mesh.")
    parser.add_argument("--only", choices=parts, action="append")
    chosen = parser.parse_args().only or parts
    with (
        tempfile.TemporaryDirectory() as folder,
        dev_mesh(RELEASE / "tallyguard", Path(folder), nodes=5) as mesh,
    ):
        bench = Bench(mesh)
        for part in chosen:
            getattr(bench, part)()


if __name__ == "__main__":
    main()
