"""Times each interface against a `dev` mesh, and prints a Markdown table for each part.

The things that are compared take turns in short bursts, so that they meet the same noise. Files go
under TMPDIR, which must be on the disk that is to be measured.
"""

import argparse
import subprocess
import tempfile
from functools import partial
from pathlib import Path
from time import perf_counter

from callers import time_callers, time_connections, time_frameworks
from harness import SPEEDTEST, Guest, Program, build_c, dev_mesh
from lone import time_lone_calls, time_sizes
from targets import time_targets
from workers import (
    BLOBS,
    HERE,
    INSERT,
    MIB,
    RELEASE,
    SCHEMA,
    Burst,
    Workers,
    medians,
    print_heading,
    print_row,
    times_ms,
)


class Bench(Workers):
    def targets(self) -> None:
        time_targets(self)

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

    def lone(self) -> None:
        time_lone_calls(self)

    def sizes(self) -> None:
        time_sizes(self)

    def callers(self) -> None:
        time_callers(self.mesh)

    def connections(self) -> None:
        time_connections(self.mesh)

    def frameworks(self) -> None:
        time_frameworks(self.mesh)

    def rows(self) -> None:
        commits, reads = [], []
        for language in self.programs:
            for mib in (1, 200):
                label = f"{language}, {mib} MiB"
                with self.worker(language) as worker:
                    commit, read = self.time_rows(worker, "sealed 0 db", mib)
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
        for label, language, command, count, rows in (
            ("A statement for each row", "Rust", "each", 1000, 1),
            ("100 rows a statement", "Rust", "each", 500, 100),
            ("In a closure", "Rust", "closure", 100_000, 1),
            ("Python's `executemany`", "Python", "load", 100_000, 1),
        ):
            values = ", ".join(f"(?1 * 100 + {row}, printf('%100d', ?1))" for row in range(rows))
            load = f"{command} {count} INSERT INTO t (k, v) VALUES {values}"
            with self.worker(language) as worker:
                databases = (self.plain(), "sealed 0 db")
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
        "targets",
        "calls",
        "lone",
        "sizes",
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
