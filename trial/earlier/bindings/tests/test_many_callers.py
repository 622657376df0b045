"""A limiter and a ledger with 64 callers in each language, through every kind of interruption."""

import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Thread

import connections
import pytest
from harness import Guest, Mesh, Program, build_callers

AMPLE_BUDGET = 10**9


def eventually(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.01)


class Launch:
    """A running program, and all that it has answered."""

    def __init__(self, guest: Guest, pid: int, command: str) -> None:
        self.guest, self.pid = guest, pid
        self.answers: list[tuple[int, int]] = []
        self.errors: list[str] = []
        self.reader = Thread(target=self._read, daemon=True)
        self.reader.start()
        guest.send(command)

    def _read(self) -> None:
        while words := self.guest.receive().split():
            if len(words) == 2:
                self.answers.append((int(words[0]), int(words[1])))
            else:
                self.errors += words

    def await_more_answers(self) -> None:
        wanted = len(self.answers) + 300
        eventually(lambda: len(self.answers) >= wanted)

    def await_more_errors(self) -> None:
        wanted = len(self.errors) + 64
        eventually(lambda: len(self.errors) >= wanted)

    def await_end(self) -> int:
        self.reader.join()
        return self.guest.process.wait()

    def pause(self) -> None:
        os.kill(self.pid, signal.SIGSTOP)
        tasks = Path(f"/proc/{self.pid}/task")
        eventually(lambda: all(") T " in it.read_text() for it in tasks.glob("*/stat")))


class Limiter:
    def __init__(self, mesh: Mesh, program: Program, style: str, volume: str) -> None:
        self.mesh, self.program, self.style, self.volume = mesh, program, style, volume
        self.disk = volume
        self.launches: list[Launch] = []

    def launch(self, budget: int = AMPLE_BUDGET) -> Launch:
        # On a busy machine a boot may time out, or lose its claim to the running instance.
        for _ in range(20):
            guest = self.mesh.launch(self.program, self.volume, "--timeout=3", disk=self.disk)
            if (pid := guest.receive()).isdigit():
                break
        self.launches.append(Launch(guest, int(pid), f"{self.style} guess 64 600000 {budget} 8"))
        self.launches[-1].await_more_answers()
        return self.launches[-1]

    def crash(self) -> None:
        os.kill(self.launches[-1].pid, signal.SIGKILL)
        self.launches[-1].await_end()

    def crash_and_take_over(self) -> None:
        self.crash()
        busy = self.launch()
        paused = self.launch()
        assert busy.await_end() == 4
        # The clone has a disk of its own, so only the mesh can stop the instance that wakes.
        paused.pause()
        self.disk = self.mesh.copy_disk(self.disk, f"{self.volume}-{len(self.launches)}")
        self.launch()
        os.kill(paused.pid, signal.SIGCONT)
        assert paused.await_end() == 4

    def verdicts(self) -> list[int]:
        return [attempt for launch in self.launches for attempt, _ in launch.answers if attempt]

    def spend_the_rest_and_check(self) -> None:
        self.crash()
        budget = max(self.verdicts()) + 1000
        last = self.launch(budget)
        eventually(lambda: sum(attempt == 0 for attempt, _ in last.answers) > 200)
        self.crash()
        verdicts = self.verdicts()
        assert len(set(verdicts)) == len(verdicts), "an attempt was given twice"
        assert len(verdicts) <= max(verdicts) <= budget
        assert {total for launch in self.launches for _, total in launch.answers} == {0}
        assert {it for launch in self.launches for it in launch.errors} == {"fenced", "unavailable"}


def interrupt(mesh: Mesh, limiters: list[Limiter]) -> None:
    def each(step: Callable[[Limiter], object]) -> None:
        with ThreadPoolExecutor(len(limiters)) as pool:
            list(pool.map(step, limiters))

    each(Limiter.launch)
    for _ in range(2):
        each(Limiter.crash_and_take_over)
        with mesh.frozen():
            each(lambda limiter: limiter.launches[-1].await_more_errors())
        each(lambda limiter: limiter.launches[-1].await_more_answers())
    each(Limiter.spend_the_rest_and_check)


def test_no_budget_is_overspent_and_transfers_keep_their_total(mesh: Mesh) -> None:
    programs = build_callers(mesh.folder, mesh.tallyguard.parent / "examples")
    limiters = [
        Limiter(mesh, program, style, f"{language}-{style}")
        for language, program in programs.items()
        for style in ("threads", "loop")
    ]
    interrupt(mesh, limiters)


@pytest.mark.parametrize("style", connections.STYLES)
def test_the_same_holds_for_64_sqlite_connections(mesh: Mesh, style: str) -> None:
    programs = connections.build(mesh.folder, mesh.tallyguard.parent / "examples")
    limiters = [
        Limiter(mesh, connections.set_up(program), style, f"{language}-{style}")
        for language, program in programs.items()
    ]
    if style == "closure":
        limiters.append(
            Limiter(mesh, connections.set_up(programs["Python"]), "shared", "Python-shared")
        )
    interrupt(mesh, limiters)
