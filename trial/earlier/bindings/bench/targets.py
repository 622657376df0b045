"""Times what sealed SQL has a target for, from each language."""

import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path
from statistics import median

import connections
from callers import BURST_MS, CALLERS, EXAMPLES, Worker
from harness import BUILT, Program, build_python
from workers import INSERT, SCHEMA, Burst, Workers, medians, print_heading, times_ms

ROWS = 10_000
KEYS = 20_000
WAYS = {"load": "`executemany`", "stage": "`stage`", "closure": "a closure"}


def print_cells(*cells: str) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def time_loads(workers: Workers, ways: Sequence[str], rounds: int) -> None:
    print_heading(f"{ROWS:,} rows in median ms (target: 1.5 times)", "By", "Plain", "Sealed")
    for language in workers.programs:
        for way in ways:
            with workers.worker(language) as worker:
                load = f"{way} {ROWS} {INSERT.format(100)}"
                fresh = ("sql 1 DROP TABLE IF EXISTS t", SCHEMA)
                bursts: list[Burst] = [
                    partial(times_ms, worker, database, *fresh, load)
                    for database in (workers.plain(), "sealed 0 db")
                ]
                plain, sealed = medians(bursts, rounds)
            workers.remove_plain()
            ratio = f"{sealed:.1f} ({sealed / plain:.2f})"
            print_cells(f"{language}, {WAYS[way]}", f"{plain:.1f}", ratio)


@contextmanager
def with_greenlet(folder: Path) -> Iterator[Program]:
    """Python's `many_connections`, in a process that has loaded `greenlet`."""
    with tempfile.TemporaryDirectory() as packages:
        Path(packages).chmod(0o755)
        shutil.copytree(BUILT / "greenlet/greenlet", Path(packages, "greenlet"))
        source = connections.SOURCE.with_suffix(".py").read_text()
        script = folder / "with_greenlet.py"
        script.write_text(f"import sys; sys.path.append({packages!r}); import greenlet\n{source}")
        yield build_python(script, script.with_suffix(".pyz"))


def time_sharing(workers: Workers, rounds: int) -> None:
    title = "Commits a second (target: 15 times from Rust and C, and 5 from Python)"
    print_heading(title, "By", "One", f"{CALLERS} (worst)", "Times")
    with ExitStack() as stack:
        programs = connections.build(workers.mesh.folder, EXAMPLES)
        programs["greenlet"] = stack.enter_context(with_greenlet(workers.mesh.folder))
        for name, program in programs.items():
            set_up = connections.set_up(program, KEYS, 16)
            with closing(Worker(workers.mesh, set_up, f"sharing-{name}")) as worker:
                for style in ("statement", "closure"):
                    rates = [
                        len(worker.burst(style, callers, KEYS, 16)) * 1000 / BURST_MS
                        for callers in (1, CALLERS) * rounds
                    ]
                    one, many = median(rates[::2]), median(rates[1::2])
                    both = f"{one:,.0f}", f"{many:,.0f} ({min(rates[1::2]):,.0f})"
                    print_cells(f"{name}, {style}", *both, f"{many / one:.1f}")


def time_one_connection(workers: Workers, rounds: int) -> None:
    title = "One connection in median ms, and times a get's or a put's (target: no slower)"
    print_heading(title, "From", "Query", "Write")
    where = f"WHERE k = 1 + ?1 * 7919 % {KEYS // 20}"
    commands = (
        "put 20 100",
        f"sql 20 UPDATE t SET n = -?1 {where}",
        "get 20 100",
        f"sql 20 SELECT v FROM t {where}",
    )
    for language in workers.programs:
        with workers.worker(language) as worker:
            times_ms(worker, "sealed 0 db", SCHEMA, f"load {KEYS // 20} {INSERT.format(100)}")
            put, write, get, query = medians(
                [partial(times_ms, worker, it) for it in commands], rounds
            )
        print_cells(
            language, f"{query:.3f} ({query / get:.2f})", f"{write:.2f} ({write / put:.2f})"
        )


def time_targets(workers: Workers) -> None:
    time_loads(workers, list(WAYS), rounds=21)
    time_sharing(workers, rounds=5)
    time_one_connection(workers, rounds=50)
