"""The program in steps.txt is fenced, and timed out, at each of its calls, from each language.

A worker is first told to open a `sealed` or a `plain` database. It then answers each call with how
often spy() was called, and one of:

    ok RESULT
    error MESSAGE                                  SQLite's own failure
    CODE untouched | rolled_back | in_doubt        the volume's

Each call has a launch of its own, so that it is the first to meet the fault. The answers that are
right are those on a plain database.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import pytest
from harness import UNDECLARED, Guest, Mesh, Program, build_c, build_python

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

    def launch(self, volume: str, kind: str = "sealed", timeout: int = 60, disk: str = "") -> Guest:
        guest = self.mesh.launch(self.program, volume, f"--timeout={timeout}", disk=disk)
        assert guest.ask(kind) == "ready"
        return guest

    def run_until(self, volume: str, end: int, kind: str = "sealed", timeout: int = 60) -> Guest:
        guest = self.launch(volume, kind, timeout)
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
        "undeclared": lambda: [build_c(HERE / "worker.c", mesh.folder / "undeclared", UNDECLARED)],
        "python": lambda: build_python(HERE / "worker.py", mesh.folder / "steps.pyz"),
    }
    language = Language(mesh, builds[request.param](), [])
    plain = language.run_until(f"plain-{request.param}", 0, kind="plain")
    language.expected = [plain.ask(step.call) for step in STEPS]
    # A second key, a missing row twice, another second key, and a broken foreign key.
    assert sum(" error " in answer for answer in language.expected) == 5, language.expected
    return language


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
                # A later call may lack the table or the handle that a refused one would have made.
                assert outcome in ("fenced", "fenced" if is_first else "error"), (
                    STEPS[place],
                    step,
                )
            is_first &= outcome == "ok"
        assert new.ask("sql PRAGMA integrity_check").count("ok") == 2
        assert (old.finish(), new.finish()) == (0, 0)

    list(at_each_step(fence))


@pytest.mark.parametrize("language", ["c", "python"], indirect=True)
@pytest.mark.parametrize("callbacks", ["trace", "progress", "trace progress"])
def test_replacing_a_callback_is_no_way_round_the_mesh(
    language: Language, volume: str, callbacks: str
) -> None:
    """Rust has these cases in crates/sqlite/tests/sealed/callbacks.rs."""
    copy = ["sql CREATE TEMP TABLE hot AS SELECT * FROM keys"]
    load = ["sql BEGIN", *(f"sql INSERT INTO accounts VALUES ({n}, 0)" for n in range(3))]
    cases = [
        (copy, "sql SELECT * FROM hot"),
        (copy, "sql DELETE FROM hot WHERE seed = 'one'"),
        ([*copy, "open SELECT * FROM hot"], "sql SELECT * FROM hot"),
        (load, "sql INSERT INTO accounts VALUES (3, 0)"),
        (load, "sql UPDATE accounts SET balance = balance RETURNING name"),
    ]
    for number, (before, call) in enumerate(cases):
        name = f"{volume.replace(' ', '-')}-{number}"
        old = language.run_until(name, 0)
        for step in (*before, f"replace {callbacks}"):
            assert old.ask(step).startswith("0 ok"), step
        new = language.launch(name)
        assert old.ask(call).startswith(("0 bad_request", "0 fenced")), (before, call)
        assert (old.finish(), new.finish()) == (0, 0)


def test_a_serialization_that_loses_its_volume_gives_no_image(mesh: Mesh, volume: str) -> None:
    program = [build_c(HERE / "serialize.c", mesh.folder / "serialize", "-Wall", "-Werror")]
    old = mesh.launch(program, volume)
    assert old.receive() == "copying"
    new = mesh.launch(program, volume)
    assert new.receive() == "copying"
    assert (old.ask(""), old.finish()) == ("", 4)
    assert (new.ask(""), new.finish()) == ("whole", 0)


def test_what_a_backup_puts_in_a_side_database_stays(mesh: Mesh, volume: str) -> None:
    guest = mesh.launch([build_c(HERE / "restore.c", mesh.folder / "restore")], volume)
    nothing = "DELETE FROM copy WHERE 0"
    steps = [
        f"{name} {sql}; {nothing}"
        for name in ("temp", "side")
        for sql in (
            "SELECT 1",
            "BEGIN IMMEDIATE; COMMIT",
            "BEGIN; DELETE FROM copy; ROLLBACK",
            "PRAGMA journal_mode = MEMORY",
            f"PRAGMA {name}.cache_size = 900; UPDATE copy SET v = 'b' WHERE v = 'b';"
            f" CREATE TABLE {name}.u (v); PRAGMA {name}.cache_size = 2",
        )
    ]
    assert {step: guest.ask(step) for step in steps} == dict.fromkeys(steps, "a,b")


def test_a_cascade_goes_on_after_it_was_busy_and_its_next_run_is_confirmed(
    mesh: Mesh, volume: str
) -> None:
    program = [build_c(HERE / "resume.c", mesh.folder / "resume")]
    for begin in ("", "BEGIN"):
        old = mesh.launch(program, volume + begin.lower())
        assert old.ask(begin) == "done"
        assert mesh.launch(program, volume + begin.lower()).ask("") == "done"
        assert old.ask("") == "refused"


def test_a_blob_is_confirmed_after_a_cascade_that_was_busy(mesh: Mesh, volume: str) -> None:
    program = [build_c(HERE / "resume_then_read.c", mesh.folder / "resume_then_read")]
    for call in ("blob", "missing", "serialize"):
        old = mesh.launch(program, volume + call)
        assert old.ask("") == "done"
        assert mesh.launch(program, volume + call).ask(call) == "done"
        assert old.ask(call) == "refused"


def test_replacing_both_callbacks_is_noticed_after_a_write_that_was_busy(
    mesh: Mesh, volume: str
) -> None:
    program = [build_c(HERE / "resume_then_read.c", mesh.folder / "resume_then_read")]
    old = mesh.launch(program, volume)
    assert old.ask("") == "done"
    assert mesh.launch(program, volume).ask("") == "done"
    assert old.ask("unhooked") == "refused"


def test_no_write_takes_the_lock_past_one_that_was_busy(mesh: Mesh, volume: str) -> None:
    guest = mesh.launch([build_c(HERE / "resume.c", mesh.folder / "resume")], volume)
    assert (guest.ask("BEGIN;"), guest.ask("")) == ("refused", "done")


def test_legacy_statements_fill_virtual_tables(mesh: Mesh, volume: str) -> None:
    guest = mesh.launch([build_c(HERE / "legacy.c", mesh.folder / "legacy")], volume)
    assert guest.receive() == "400"


class Expired(Exception):
    """The known issue, as opposed to any other failure of the test."""


@pytest.mark.xfail(strict=False, raises=Expired, reason="SQLite traces no start of a resumed write")
def test_known_issue_a_legacy_statement_that_was_busy_runs_again(mesh: Mesh, volume: str) -> None:
    program = build_c(HERE / "legacy_resumed.c", mesh.folder / "legacy_resumed")
    results = mesh.launch([program], volume).receive()
    if results == "0 17 17 ":
        raise Expired
    assert results == "0 0 0 "


both_ways = pytest.mark.parametrize("flags", [[], [UNDECLARED]], ids=["declared", "undeclared"])


@both_ways
def test_a_refused_closure_is_in_doubt_if_it_has_written_a_key(
    mesh: Mesh, volume: str, flags: list[str]
) -> None:
    program = build_c(HERE / "charge.c", mesh.folder / f"charge{len(flags)}", *flags)
    guest = mesh.launch([program], volume)
    assert guest.receive() == "1 0"


@both_ways
def test_an_interrupted_closure_frees_the_lock(mesh: Mesh, volume: str, flags: list[str]) -> None:
    program = build_c(HERE / "interrupted.c", mesh.folder / f"interrupted{len(flags)}", *flags)
    guest = mesh.launch([program], volume)
    assert guest.receive() == "5"


@pytest.mark.parametrize("language", ["rust", "c", "undeclared", "python"], indirect=True)
def test_a_closure_cannot_end_its_own_transaction(language: Language, volume: str) -> None:
    guest = language.run_until(volume, 0)
    for ending in ("COMMIT", "ROLLBACK"):
        assert guest.ask(f"transact {ending}") == "0 bad_request rolled_back"
    language.check(guest, range(len(STEPS)))


@pytest.mark.parametrize("language", ["undeclared"], indirect=True)
def test_an_undeclared_closure_outlives_an_outage_and_tells_nothing_once_replaced(
    language: Language, volume: str
) -> None:
    pay = "transact UPDATE accounts SET balance = spy(balance) - 10 WHERE name = 'a'"
    look = "transact SELECT spy(balance) FROM accounts WHERE name = 'a'"
    assert language.run_until(volume, 0).finish() == 0
    old = language.launch(volume, timeout=10)
    assert old.ask(pay) == "1 ok 1"
    with language.mesh.frozen():
        assert old.ask(pay) in ("0 unavailable untouched", "0 unavailable rolled_back")
    language.mesh.wait_until_healthy()
    assert old.ask(pay) == "1 ok 1"
    assert language.launch(volume).ask(look) == "1 ok 80"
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
        if effect == "rolled_back" and not step.call.startswith("transact"):
            if step.call != "sql COMMIT":
                for call in ("sql UPDATE accounts SET balance = 0", "sql RELEASE s", "sql COMMIT"):
                    assert guest.ask(call) == "0 unavailable rolled_back", (step, call)
            following = max(at for at in range(place) if STEPS[at].call.startswith("sql BEGIN"))
        elif effect == "rolled_back":
            following = place
        language.check(guest, range(following, len(STEPS)))
        assert guest.finish() == 0
        return effect

    assert set(at_each_step(go_on)) == {"none", "untouched", "rolled_back", "in_doubt"}
