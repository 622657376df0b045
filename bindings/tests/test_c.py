"""The C library, static and shared, in real enclaves. The checks themselves are in checks.c."""

import re
import subprocess
from pathlib import Path

import pytest
from harness import BUILT, SPEEDTEST, STRICT, Mesh, build_c

HERE = Path(__file__).parent


@pytest.fixture(scope="module", params=["static", "shared"])
def checks(request: pytest.FixtureRequest, mesh: Mesh) -> Path:
    static = request.param == "static"
    program = build_c(HERE / "checks.c", mesh.folder / request.param, *STRICT, static=static)
    assert (b"libtallyguard.so.2" in program.read_bytes()) != static
    return program


def test_bad_arguments_get_errors(mesh: Mesh, checks: Path, volume: str) -> None:
    assert mesh.launch([checks, "--", "bad_arguments"], volume).receive() == "bad_arguments passed"


def test_a_replaced_instance_is_told_so(mesh: Mesh, checks: Path, volume: str) -> None:
    first = mesh.launch([checks, "--", "fencing"], volume)
    assert first.receive() == "waiting"
    assert mesh.launch([checks, "--", "take_over"], volume).receive() == "take_over passed"
    assert first.ask("") == "fencing passed"


def test_a_write_without_a_majority_is_in_doubt(mesh: Mesh, checks: Path, volume: str) -> None:
    guest = mesh.launch([checks, "--", "doubt"], volume, "--timeout=3")
    assert guest.receive() == "waiting"
    with mesh.frozen():
        assert guest.ask("") == "doubt passed"


def test_calls_on_a_queue_do_not_wait_for_the_mesh(mesh: Mesh, checks: Path, volume: str) -> None:
    guest = mesh.launch([checks, "--", "queue"], volume, "--timeout=60")
    assert guest.receive() == "waiting"
    with mesh.frozen():
        assert guest.ask("") == "waiting"
    assert guest.ask("") == "queue passed"


@pytest.mark.parametrize(
    "part",
    [
        "holding",
        "unseen_abandoned_lost",
        "unseen_taken_abandoned_lost",
        "unseen_waited_abandoned_lost",
        "unseen_waited_abandoned",
        "unseen_freed_lost",
        "unseen_taken_freed",
    ],
)
def test_no_queue_hides_a_refusal(mesh: Mesh, checks: Path, volume: str, part: str) -> None:
    assert mesh.launch([checks, "--", part], volume).receive() == f"{part} passed"


def test_the_librarys_threads_take_no_signal(mesh: Mesh, checks: Path, volume: str) -> None:
    assert mesh.launch([checks, "--", "signals"], volume).receive() == "signals passed"


def test_a_program_outlives_an_exception_in_a_callback(mesh: Mesh, volume: str) -> None:
    flags = ("-std=c++11", "-Wall", "-Wextra", "-Werror", "-Wl,--no-as-needed", "-lstdc++")
    program = build_c(HERE / "throws.cpp", mesh.folder / "throws", *flags)
    for arguments in (["--", "bare"], []):
        guest = mesh.launch([program, *arguments], volume)
        assert (guest.receive(), guest.finish()) == ("it lives", 0)


def test_the_bare_api_refuses_old_and_damaged_files(mesh: Mesh, checks: Path, volume: str) -> None:
    def launch(disk: str) -> tuple[str, int]:
        guest = mesh.launch([checks, "--", "bare"], volume, disk=disk)
        return guest.receive(), guest.finish()

    assert launch(volume) == ("launch 1", 0)
    old = mesh.copy_disk(volume, f"{volume}-old")
    assert launch(volume) == ("launch 2", 0)
    damaged = mesh.copy_disk(volume, f"{volume}-damaged")
    (file,) = (
        it for it in (mesh.folder / damaged).iterdir() if it.suffix not in {".gaps", ".proof"}
    )
    file.write_bytes(file.read_bytes()[:-1])
    assert launch(old) == ("stale", 5)
    assert launch(damaged) == ("corrupt", 5)
    assert launch(f"{volume}-empty") == ("missing", 5)
    assert launch(volume) == ("launch 3", 0)


def test_the_shared_library_exports_just_what_the_header_declares() -> None:
    header = BUILT / "prefix/include/tallyguard.h"
    listing = ["nm", "--dynamic", "--defined-only", "--just-symbols"]
    exported = subprocess.check_output([*listing, BUILT / "prefix/lib/libtallyguard.so"], text=True)
    declared = re.findall(
        r"(?:enum tg_code|void|struct tg_sql_value) (tg_\w+)\(", header.read_text()
    )
    assert sorted(exported.split()) == sorted(declared)
    subprocess.run(["c++", "-fsyntax-only", "-Wall", "-Werror", "-xc++", header], check=True)


def test_no_call_goes_while_the_soname_stays() -> None:
    """A program that lacks a call finds out when it makes it, which may be after its claim."""
    soname, *calls = (HERE / "exports.txt").read_text().split()
    library = BUILT / "prefix/lib/libtallyguard.so"
    assert f"[{soname}]" in subprocess.check_output(["readelf", "-d", library], text=True)
    listing = ["nm", "--dynamic", "--defined-only", "--just-symbols", str(library)]
    assert set(subprocess.check_output(listing, text=True).split()) >= set(calls)


@pytest.mark.parametrize("options", ["", "--pagesize 1024 --autovacuum --without-rowid --nosync"])
def test_speedtest1_gives_the_same_hash_as_on_a_plain_file(
    mesh: Mesh, volume: str, options: str, tmp_path: Path
) -> None:
    if not (SPEEDTEST / "speedtest1.c").exists():
        pytest.skip("scripts/fetch-speedtest1 has not been run")
    plain = build_c(SPEEDTEST / "speedtest1.c", tmp_path / "plain")
    sealed = build_c(HERE.parent / "sealed_speedtest1.c", tmp_path / "sealed", f"-I{SPEEDTEST}")
    arguments = ["--size", "10", "--verify", *options.split(), tmp_path / "db"]
    outputs = [subprocess.check_output(mesh.command([sealed, "--", *arguments], volume), text=True)]
    assert not (tmp_path / "db").exists()
    assert sum(file.stat().st_size for file in (mesh.folder / volume).iterdir()) > 1 << 20
    outputs.append(subprocess.check_output([plain, *arguments], text=True))
    first, second = (re.findall(r"Verification Hash: \d+ \w+", output) for output in outputs)
    assert len(first) == 1
    assert first == second
