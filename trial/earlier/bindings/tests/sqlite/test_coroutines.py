"""A closure in C that is suspended, moved to another thread or jumped out of, in coroutines.c."""

from pathlib import Path

import pytest
from harness import Mesh, Program, build_c

UNACKED = "unavailable in doubt"
STORED = "stored 40"
CASES = [
    *((form, [], "other", UNACKED) for form in ("heap", "inside", "jump")),
    *((form, [], "tx", UNACKED) for form in ("heap", "inside", "jump")),
    *((form, [], "own", "sql_busy") for form in ("heap", "inside", "jump")),
    *(
        (f"{stack} {form}", [STORED] * closures, handle, UNACKED)
        for stack in ("heap", "inside")
        for form, closures in (("overlap", 2), ("moved", 1))
        for handle in ("other", "own")
    ),
]


@pytest.fixture(scope="module")
def program(mesh: Mesh) -> Program:
    return [build_c(Path(__file__).with_name("coroutines.c"), mesh.folder / "coroutines")]


@pytest.mark.parametrize(
    ("form", "outcomes", "handle", "ending"),
    CASES,
    ids=[f"{form} {handle}".replace(" ", "_") for form, _, handle, _ in CASES],
)
def test_no_commit_returns_without_the_mesh(
    mesh: Mesh,
    program: Program,
    volume: str,
    form: str,
    outcomes: list[str],
    handle: str,
    ending: str,
) -> None:
    assert mesh.launch(program, volume, "--timeout=60").finish() == 0
    guest = mesh.launch(program, volume, "--timeout=5")
    guest.send(form)
    assert [guest.receive() for _ in outcomes] == outcomes
    assert guest.receive() == "waiting"
    with mesh.frozen():
        outcome = guest.ask(handle)
    mesh.wait_until_healthy()
    assert outcome == ending
