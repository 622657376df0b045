"""A withheld body in C that switches to another coroutine, as coroutines.c does."""

from pathlib import Path

import pytest
from harness import Mesh, build_c


@pytest.mark.parametrize(
    ("form", "outcomes"),
    [
        ("heap", []),
        ("heap overlap", ["confirmed", "confirmed"]),
        ("inside", []),
        ("inside overlap", ["confirmed", "confirmed"]),
        ("heap false", ["declared"]),
        ("heap false overlap", ["declared", "confirmed", "confirmed"]),
        ("inside false late", ["too late"]),
        ("inside false stop", ["declared"]),
        ("inside false stop overlap", ["declared", "confirmed", "confirmed"]),
        ("inside false overlap", ["declared", "bad_request", "confirmed"]),
        ("inside false batch", ["too late"]),
        ("false jump", ["declared"]),
        pytest.param(
            "false leap",
            ["declared"],
            marks=pytest.mark.xfail(raises=AssertionError, reason="nothing shows a longjmp"),
        ),
        pytest.param(
            "heap moved",
            ["confirmed"],
            marks=pytest.mark.xfail(raises=AssertionError, reason="a body belongs to its thread"),
        ),
    ],
    ids=[
        "heap",
        "heap_overlap",
        "inside",
        "inside_overlap",
        "declared_heap",
        "declared_heap_overlap",
        "declared_late",
        "stopped",
        "stopped_overlap",
        "declared_overlap",
        "declared_after_a_batch",
        "closure_left_by_longjmp",
        "known_issue_body_left_by_longjmp",
        "known_issue_moved",
    ],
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
    assert outcome == "unavailable"
