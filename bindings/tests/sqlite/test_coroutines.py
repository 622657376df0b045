"""A withheld body in C that switches to another coroutine, as coroutines.c does."""

from pathlib import Path

import pytest
from harness import Mesh, build_c


class Unacked(Exception):
    """The known issue, as opposed to any other failure of the test."""


@pytest.mark.parametrize(
    ("form", "outcomes"),
    [
        ("heap", []),
        ("heap overlap", ["confirmed", "confirmed"]),
        ("inside stop", []),
        ("inside stop overlap", ["confirmed", "confirmed"]),
        ("inside overlap", ["bad_request", "confirmed"]),
        pytest.param(
            "inside",
            [],
            marks=pytest.mark.xfail(strict=True, raises=Unacked, reason="nothing shows a switch"),
        ),
    ],
    ids=["heap", "heap_overlap", "stopped", "stopped_overlap", "overlap", "known_issue_unseen"],
)
def test_another_coroutines_commit_waits_for_the_mesh(
    mesh: Mesh, volume: str, tmp_path: Path, form: str, outcomes: list[str]
) -> None:
    program = [build_c(Path(__file__).with_name("coroutines.c"), mesh.folder / tmp_path.name)]
    assert mesh.launch(program, volume, "--timeout=60").finish() == 0
    guest = mesh.launch(program, volume, "--timeout=5")
    guest.send(form)
    assert [guest.receive() for _ in outcomes] == outcomes
    assert guest.receive() == "waiting"
    with mesh.frozen():
        outcome = guest.ask("")
    mesh.wait_until_healthy()
    if outcome == "committed":
        raise Unacked
    assert outcome == "unavailable"
