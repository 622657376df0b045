"""Times 64 callers that each read a value and write it back changed, beside one such caller.

The languages take turns in short bursts, so that they meet the same noise. Each caller waits for
one transaction before it makes the next. After every burst the values must add up.
"""

from collections.abc import Sequence
from contextlib import ExitStack, closing
from itertools import chain
from statistics import median, quantiles

import connections
from harness import CHECKOUT, Mesh, Program, build_callers, build_python

CALLERS = 64
BURST_MS = 500
STYLES = ("threads", "loop")
LOADS = ((1, 16), (20_000, 16), (20_000, 1500), (5000, 8000), (1, 50_000), (1000, 50_000))
"""How many keys, and the bytes of each value."""
SQLITE_LOADS = ((1, 16), (20_000, 16), (1, 50_000), (100_000, 1500))
EXAMPLES = CHECKOUT / "target/release/examples"


class Worker:
    def __init__(self, mesh: Mesh, program: Program, volume: str) -> None:
        self.guest = mesh.launch(program, volume)
        self.guest.receive()
        self.transactions = 0

    def burst(self, style: str, callers: int, keys: int, size: int) -> list[float]:
        """The milliseconds of each transaction."""
        answer = self.guest.ask(f"{style} count {callers} {BURST_MS} {keys} {size}")
        total, *nanoseconds = map(int, answer.split())
        self.transactions += len(nanoseconds)
        assert total == self.transactions, "an update was lost"
        return [time / 1e6 for time in nanoseconds]

    def close(self) -> None:
        assert self.guest.finish() == 0


def time_load(
    mesh: Mesh,
    programs: dict[str, Program],
    styles: Sequence[str],
    keys: int,
    size: int,
    rounds: int,
) -> None:
    bursts: dict[tuple[str, str, int], list[list[float]]] = {
        (language, style, callers): []
        for language in programs
        for style in styles
        for callers in (1, CALLERS)
    }
    with ExitStack() as stack:
        workers = {
            name: stack.enter_context(
                closing(Worker(mesh, program, f"{name}-{styles[0]}-{keys}-{size}"))
            )
            for name, program in programs.items()
        }
        for worker in workers.values():
            worker.burst(styles[-1], CALLERS, keys, size)
        for _ in range(rounds):
            for (language, style, callers), times in bursts.items():
                times.append(workers[language].burst(style, callers, keys, size))

    def rate(language: str, style: str, callers: int) -> float:
        return median(map(len, bursts[language, style, callers])) * 1000 / BURST_MS

    for language in programs:
        for style in styles:
            alone, many = ([*chain(*bursts[language, style, it])] for it in (1, CALLERS))
            one_rate, many_rate = rate(language, style, 1), rate(language, style, CALLERS)
            worst = min(map(len, bursts[language, style, CALLERS])) * 1000 / BURST_MS
            cells = (
                f"{keys:,} of {size:,} B",
                f"{language}, {style}",
                f"{one_rate:,.0f}",
                f"{many_rate:,.0f} ({worst:,.0f})",
                f"{many_rate / one_rate:.1f}",
                f"{many_rate / rate('Rust', style, CALLERS):.2f}" if "Rust" in programs else "",
                f"{quantiles(many, n=100)[98] / median(alone):.1f}",
            )
            print(f"| {' | '.join(cells)} |", flush=True)


def print_heading(title: str) -> None:
    print(
        f"\n{title}\n\n| Values | Interface | One caller | 64 (worst burst) "
        f"| Times one | Times Rust | p99, in one caller's medians |\n{'|---' * 7}|"
    )


def time_callers(mesh: Mesh, rounds: int = 5) -> None:
    programs = build_callers(mesh.folder, EXAMPLES)
    print_heading("Transactions a second")
    for keys, size in LOADS:
        time_load(mesh, programs, STYLES, keys, size, rounds)


def time_connections(mesh: Mesh, rounds: int = 3) -> None:
    built = connections.build(mesh.folder, EXAMPLES)
    print_heading("SQLite transactions a second")
    for keys, size in SQLITE_LOADS:
        programs = {name: connections.set_up(it, keys, size) for name, it in built.items()}
        time_load(mesh, programs, connections.STYLES, keys, size, rounds)
        time_load(mesh, {"Python": programs["Python"]}, ["shared"], keys, size, rounds)


def time_frameworks(mesh: Mesh, rounds: int = 3) -> None:
    script = CHECKOUT / "bindings/callers/many_sessions.py"
    built = build_python(script, mesh.folder / "many_sessions.pyz")
    print_heading("Transactions a second through a framework")
    with connections.framework_packages() as packages:
        for keys, size in SQLITE_LOADS:
            programs = {"Python": connections.set_up([*built, packages], keys, size)}
            time_load(mesh, programs, connections.FRAMEWORK_STYLES, keys, size, rounds)
