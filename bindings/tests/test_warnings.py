"""`run` warns of a program in C or Python that reads a setting, and opens no volume."""

import subprocess
from pathlib import Path

import pytest
from evaluated import Python
from harness import Guest, Mesh, Program, build_c

IN_C = """#include <tallyguard.h>
int main(void) {
    tg_bytes opens;
    tg_volume *volume;
    tg_error error;
    return tg_setting("opens", &opens, &error) || (opens.data && tg_open(&volume, &error));
}
"""


def start(mesh: Mesh, program: Program, volume: str, *flags: str) -> Guest:
    mesh.guests.append(Guest(mesh.command(program, volume, *flags), stderr=subprocess.PIPE))
    return mesh.guests[-1]


def is_warned_of_at_its_exit(guest: Guest) -> bool:
    _, errors = guest.process.communicate()
    assert guest.process.returncode == 0, errors
    return "never opened its volume" in errors


def test_in_c(mesh: Mesh, volume: str, tmp_path: Path) -> None:
    (tmp_path / "main.c").write_text(IN_C)
    program = [build_c(tmp_path / "main.c", tmp_path / "main")]
    for setting, is_warned in ("--set=other=1", True), ("--set=opens=1", False):
        guest = start(mesh, program, volume, "--timeout=60", setting)
        assert is_warned_of_at_its_exit(guest) == is_warned


@pytest.mark.parametrize(
    "opening", ["pass", "Volume.open()", "Owner.open(lambda it: it.verify_empty())"]
)
def test_in_python(mesh: Mesh, evaluator: Program, opening: str) -> None:
    guest = start(mesh, evaluator, f"warned-{opening[:4]}", "--timeout=60")
    Python(guest).run("from tallyguard.bare import Owner", "setting('port')", opening)
    assert is_warned_of_at_its_exit(guest) == (opening == "pass")


def test_while_the_program_runs(mesh: Mesh, evaluator: Program, volume: str) -> None:
    guest = start(mesh, evaluator, volume, "--timeout=20")
    Python(guest).run("setting('port')")
    assert guest.process.stderr
    assert any("has not yet opened its volume" in line for line in guest.process.stderr)
