"""The program in steps.txt is fenced, and timed out, at each of its calls, from each language.

A worker has two connections to one database. It says `ready`, and then makes each call:

    sql, other, transact, stage, script SQL        `other` is `sql` on the second connection
    many SQL                                       with the parameters 1, 2 and 3
    read-blob, write-blob ROW                      three bytes of `keys.seed`
    serialize SCHEMA, restore                      `restore` takes the last image

It answers with how often spy() was called, and one of:

    ok RESULT
    error MESSAGE                                  SQLite's own failure
    CODE untouched | rolled_back | in_doubt        the volume's

Each call has a launch of its own, so that it is the first to meet the fault. The answers that are
right are those of plain.py.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import pytest
from harness import Guest, Mesh, Program, build_c, build_python
from plain import Plain

T = TypeVar("T")
HERE = Path(__file__).parent
SET_UP = (
    "sql CREATE TABLE keys AS SELECT column1 AS seed FROM (VALUES ('one'), ('two'), ('six'))",
    "sql CREATE TABLE accounts (name PRIMARY KEY, balance)",
    "sql INSERT INTO accounts VALUES ('a', 100), ('b', 0), ('c', 0)",
    "sql CREATE TABLE cards (name REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)",
    "sql CREATE VIRTUAL TABLE texts USING fts5 (body)",
    "sql INSERT INTO texts VALUES ('a sealed text')",
    "sql PRAGMA foreign_keys = ON",
)


@dataclass(frozen=True)
class Step:
    call: str
    must_ask: bool


LINES = (HERE / "steps.txt").read_text().splitlines()
STEPS = [Step(it.lstrip("~"), it[0] != "~") for it in LINES if it and it[0] != "#"]


@dataclass
class Language:
    mesh: Mesh
    program: Program
    expected: list[str]

    def launch(self, volume: str, timeout: int = 60) -> Guest:
        guest = self.mesh.launch(self.program, volume, f"--timeout={timeout}")
        assert guest.receive() == "ready"
        return guest

    def run_until(self, volume: str, end: int, timeout: int = 60) -> Guest:
        guest = self.launch(volume, timeout)
        for call in SET_UP:
            assert guest.ask(call).startswith("0 ok"), call
        self.check(guest, range(end))
        return guest

    def check(self, guest: Guest, places: range) -> None:
        for place in places:
            assert guest.ask(STEPS[place].call) == self.expected[place], STEPS[place]


@pytest.fixture(scope="module", params=["rust", "c", "python"])
def language(request: pytest.FixtureRequest, mesh: Mesh) -> Language:
    builds: dict[str, Callable[[], Program]] = {
        "rust": lambda: [mesh.tallyguard.parent / "examples/step_worker"],
        "c": lambda: [build_c(HERE / "worker.c", mesh.folder / "steps", "-Wall", "-Werror")],
        "python": lambda: build_python(HERE / "worker.py", mesh.folder / "steps.pyz"),
    }
    plain = Plain(mesh.folder / f"plain-{request.param}.db")
    assert all(plain.ask(call).startswith("0 ok") for call in SET_UP)
    expected = [plain.ask(step.call) for step in STEPS]
    # A second key twice, a missing row three times, and a broken foreign key.
    assert sum(" error " in answer for answer in expected) == 6, expected
    return Language(mesh, builds[request.param](), expected)


def at_each_step(work: Callable[[int], T]) -> Iterator[T]:
    with ThreadPoolExecutor(4) as pool:
        yield from pool.map(work, range(len(STEPS)))


def test_a_replaced_instance_tells_nothing(language: Language, volume: str) -> None:
    def fence(place: int) -> None:
        name = f"{volume}-{place}"
        old = language.run_until(name, place)
        new = language.launch(name)
        is_first = True
        for step in STEPS[place:]:
            spied, outcome, *_ = old.ask(step.call).split()
            assert spied == "0", (STEPS[place], step)
            if step.must_ask:
                # A later call may lack the transaction that a refused one would have made.
                assert outcome in ("fenced", "fenced" if is_first else "error"), (
                    STEPS[place],
                    step,
                )
            is_first &= outcome == "ok"
        assert new.ask("sql PRAGMA integrity_check").count("ok") == 2
        assert (old.finish(), new.finish()) == (0, 0)

    list(at_each_step(fence))


def test_a_closure_cannot_end_its_own_transaction(language: Language, volume: str) -> None:
    guest = language.run_until(volume, 0)
    for ending in ("COMMIT", "ROLLBACK"):
        answer = guest.ask(f"transact {ending}")
        assert answer.startswith("0 error")
        assert "cannot commit it or roll it back" in answer
    language.check(guest, range(len(STEPS)))


def test_a_closure_outlives_an_outage_and_tells_nothing_once_replaced(
    language: Language, volume: str
) -> None:
    pay = "transact UPDATE accounts SET balance = spy(balance) - 10 WHERE name = 'a'"
    look = "transact SELECT balance FROM accounts WHERE name = 'a'"
    assert language.run_until(volume, 0).finish() == 0
    old = language.launch(volume, timeout=10)
    assert old.ask(pay) == "1 ok 1"
    with language.mesh.frozen():
        assert old.ask(pay) == "1 unavailable in_doubt"
    language.mesh.wait_until_healthy()
    assert old.ask(pay) == "1 ok 1"
    assert language.launch(volume).ask(look) == "0 ok 70"
    assert old.ask(look).startswith("0 fenced")


def test_a_timeout_says_what_it_left_of_the_transaction(language: Language, volume: str) -> None:
    guests = list(
        at_each_step(lambda place: language.run_until(f"{volume}-{place}", place, timeout=5))
    )
    with language.mesh.frozen():
        for guest, step in zip(guests, STEPS, strict=True):
            guest.send(step.call)
        answers = [guest.receive() for guest in guests]
    language.mesh.wait_until_healthy()

    def go_on(place: int) -> str:
        """Does what the error says, after which every answer must be as if nothing had failed."""
        guest, step, answer = guests[place], STEPS[place], answers[place]
        if not step.must_ask:
            assert answer == language.expected[place], step
            answer = "0 unavailable none"
        *failure, effect = answer.split()
        assert failure == ["0", "unavailable"], (step, answer)
        following = place if effect == "untouched" else place + 1
        if effect == "rolled_back":
            for call in ("sql UPDATE accounts SET balance = 0", "sql RELEASE s", "sql COMMIT"):
                assert guest.ask(call) == "0 unavailable rolled_back", (step, call)
            following = max(at for at in range(place) if STEPS[at].call.startswith("sql BEGIN"))
        elif effect == "in_doubt" and "spy" in step.call:
            # Its function was never called, so it has changed nothing.
            following = place
        elif step.call == "sql COMMIT" and " error " in language.expected[place]:
            # A commit that is in doubt has ended its transaction, which needs no ROLLBACK.
            following = place + 2
        language.check(guest, range(following, len(STEPS)))
        assert guest.finish() == 0
        return effect

    assert set(at_each_step(go_on)) == {"none", "untouched", "rolled_back", "in_doubt"}
