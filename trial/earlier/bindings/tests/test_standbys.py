"""Programs in C and Python stand by with no code of their own, and get their host's stop."""

import json
import subprocess
from pathlib import Path

import pytest
from evaluated import Launch
from harness import Guest, Mesh, Program, build_c, build_python

HERE = Path(__file__).parent


@pytest.fixture(params=["C", "Python"])
def kv(request: pytest.FixtureRequest, mesh: Mesh) -> Program:
    if request.param == "C":
        return [build_c(HERE / "kv.c", mesh.folder / "standby-kv")]
    return build_python(HERE / "kv.py", mesh.folder / "standby-kv.pyz")


def test_a_standby_takes_over_when_its_primary_ends(mesh: Mesh, kv: Program, volume: str) -> None:
    flags = ("--standby", "--timeout=60")
    primary = mesh.launch(kv, volume, *flags)
    epoch = json.loads(primary.receive())["counter"]
    standby = Guest(mesh.command(kv, volume, *flags), stderr=subprocess.PIPE)
    mesh.guests.append(standby)
    assert standby.process.stderr
    assert f"standby: ready to take over from epoch {epoch}\n" in iter(standby.process.stderr)
    assert json.loads(primary.ask('{"op":"put","key":"key","value":"last"}'))["ok"]
    primary.process.kill()
    assert json.loads(standby.receive())["counter"] > epoch
    assert json.loads(standby.ask('{"op":"get","key":"key"}'))["value"] == "last"


def test_closing_hands_the_volume_over_while_the_program_runs_on(launch: Launch) -> None:
    primary = launch("--standby").run("v = Volume.open(); v.put('key', 'last'); v.close()")
    assert launch("--standby")("Volume.open().get('key')") == b"last"
    assert primary("1 + 1") == 2


def test_a_stop_reaches_the_programs_handler(launch: Launch) -> None:
    python = launch("--stop-timeout=60").run(
        "import signal, sys, time, tallyguard; v = tallyguard.Volume.open()",
        "signal.signal(signal.SIGTERM, lambda *_: sys.exit(7 if v.put('last', 'words') else 1))",
    )
    python.start("print(flush=True)", "while True: time.sleep(0.01)")
    python.guest.receive()
    python.guest.process.terminate()
    assert python.guest.process.wait() == 7


def test_a_program_with_its_own_files_is_no_standby_and_fences_nobody(launch: Launch) -> None:
    boot = "from tallyguard.bare import Owner; owner, _ = Owner.open(lambda it: it.verify_empty())"
    owner, standby = launch().run(boot), launch("--standby")
    standby.start(boot)
    assert "cannot be a standby" in standby.guest.receive()
    owner.run("owner.confirm()")
