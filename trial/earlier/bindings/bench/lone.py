"""One call at a time from each interface, beside what the machine needs for its parts."""

import subprocess
import time
from statistics import mean, median, quantiles

from harness import Guest, build_c
from workers import HERE, SCHEMA, Workers, print_heading, times_ms

ROUNDS = 20
VALUE_BYTES = 100
# Long enough for every core on the call's way to fall asleep.
PAUSE_US = 5000
# A value's bytes, and the calls in one burst.
SIZES = ((8, 40), (3000, 40), (50_000, 20), (1_000_000, 6))


def burst(worker: Guest, call: str, is_spaced: bool) -> list[float]:
    if not is_spaced:
        return times_ms(worker, f"{call} 50 {VALUE_BYTES}")
    times = []
    for _ in range(10):
        time.sleep(PAUSE_US / 1e6)
        times += times_ms(worker, f"{call} 1 {VALUE_BYTES}")
    return times


def time_lone_calls(workers: Workers) -> None:
    print_heading("Median µs (p99)", "Call", "Rust", "C", "Python", "`asyncio`")
    with workers.worker("Rust") as rust, workers.worker("C") as c, workers.worker("Python") as py:
        callers = [(rust, ""), (c, ""), (py, ""), (py, "await-")]
        for pace, is_spaced in (("back to back", False), ("5 ms apart", True)):
            for call in ("put", "get"):
                samples: list[list[float]] = [[] for _ in callers]
                for _ in range(ROUNDS):
                    for times, (worker, prefix) in zip(samples, callers, strict=True):
                        times += [ms * 1e3 for ms in burst(worker, prefix + call, is_spaced)]
                cells = [f"{median(it):.0f} ({quantiles(it, n=100)[-1]:.0f})" for it in samples]
                print(f"| {call}, {pace} | {' | '.join(cells)} |", flush=True)
    floor = build_c(HERE / "floor.c", workers.mesh.folder / "floor")
    for pause_us in (300, PAUSE_US):
        print(f"\nThe machine, {pause_us} µs apart: ", end="", flush=True)
        subprocess.run([floor, workers.mesh.folder, str(pause_us)], check=True)


def time_sizes(workers: Workers) -> None:
    """The mean also shows the calls that start a checkpoint or lengthen a file."""
    print_heading("Median µs (mean)", "Call, and bytes", "Rust", "C", "Python", "`asyncio`")
    with workers.worker("Rust") as rust, workers.worker("C") as c, workers.worker("Python") as py:
        callers = [(rust, ""), (c, ""), (py, ""), (py, "await-")]

        def print_times(label: str, command: str) -> None:
            samples: list[list[float]] = [[] for _ in callers]
            for _ in range(5):
                for times, (worker, prefix) in zip(samples, callers, strict=True):
                    times += [ms * 1e3 for ms in times_ms(worker, prefix + command)]
            cells = [f"{median(it):.0f} ({mean(it):.0f})" for it in samples]
            print(f"| {label} | {' | '.join(cells)} |", flush=True)

        for size, count in SIZES:
            for call in ("put", "get"):
                print_times(f"{call} {size:,}", f"{call} {count} {size}")
        for worker in (rust, c, py):
            times_ms(worker, "sealed 0 db", SCHEMA, "sql 1 INSERT INTO t (k) VALUES (1)")
        for size, count in SIZES:
            print_times(f"commit {size:,}", f"sql {count} UPDATE t SET v = randomblob({size})")
            print_times(f"select {size:,}", f"sql {count} SELECT v FROM t")
