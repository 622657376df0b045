"""tg_sql in real enclaves. The checks themselves are in interface.c and faults.c."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import BUILT, STRICT, Guest, Mesh, build_c
from test_failures import IN_MEMORY

HERE = Path(__file__).parent
STATES = (
    "idle",
    "has_read",
    "has_written",
    "was_busy",
    "was_busy_inside",
    "has_failed",
    "has_copied_to_temp",
    "has_no_pages",
    "has_one_page",
)
CALLS = (
    "SELECT * FROM keys",
    "SELECT name FROM sqlite_schema",
    "PRAGMA user_version",
    "UPDATE keys SET seed = seed RETURNING seed",
    "DELETE FROM a",
    "DELETE FROM a WHERE 0",
    # SQLite's errors for these tell of the schema.
    "SELECT * FROM absent",
    "SELECT absent FROM keys",
    "CREATE TABLE keys (seed)",
    "CREATE INDEX by_name ON names (name)",
    "ALTER TABLE keys ADD COLUMN seed",
    "INSERT INTO keys VALUES (1, 2)",
    # These are not SQL.
    "blob",
    "no-row",
    "no-column",
    "main",
    "temp",
    "closure",
)


@pytest.fixture(scope="module", params=["static", "shared"])
def interface(request: pytest.FixtureRequest, mesh: Mesh) -> Path:
    out = mesh.folder / f"interface-{request.param}"
    return build_c(HERE / "interface.c", out, *STRICT, static=request.param == "static")


@pytest.fixture(scope="module")
def faults(mesh: Mesh) -> Path:
    return build_c(HERE / "faults.c", mesh.folder / "faults", *STRICT)


@pytest.mark.parametrize(
    "part",
    [
        "bad_arguments",
        "statements",
        "closures",
        "functions",
        "blobs",
        "images",
        "foreign_indexes",
        "interrupts",
        "cursors",
        "kept_statements",
    ],
)
def test_on_a_healthy_mesh(mesh: Mesh, interface: Path, volume: str, part: str) -> None:
    guest = mesh.launch([interface, "--", part], volume, "--timeout=60")
    assert guest.receive() == f"{part} passed"


def launch(mesh: Mesh, faults: Path, volume: str, part: str, timeout: int = 60) -> Guest:
    return mesh.launch([faults, "--", part], volume, f"--timeout={timeout}")


@pytest.mark.parametrize("state", STATES)
def test_a_replaced_instance_answers_no_first_call(
    mesh: Mesh, faults: Path, volume: str, state: str
) -> None:
    def ending(place: int) -> str:
        old = launch(mesh, faults, f"{volume}-{place}", "one_call")
        assert old.ask(state) == "waiting"
        assert launch(mesh, faults, f"{volume}-{place}", "take_over").finish() == 0
        return old.ask(CALLS[place])

    with ThreadPoolExecutor(4) as pool:
        endings = dict(zip(CALLS, pool.map(ending, range(len(CALLS))), strict=True))
    # A failed transaction repeats its error, which was confirmed, and runs nothing.
    expected = dict.fromkeys(CALLS, "sql_error rolled_back" if state == "has_failed" else "fenced")
    assert endings == {**expected, "closure": "fenced"}


def test_a_serialization_that_loses_its_volume_gives_no_image(
    mesh: Mesh, faults: Path, volume: str
) -> None:
    old = launch(mesh, faults, volume, "serializing")
    assert old.receive() == "waiting"
    assert launch(mesh, faults, volume, "take_over").finish() == 0
    assert old.receive() == "serializing passed"


def test_an_outage_harms_only_the_calls_that_meet_it(mesh: Mesh, faults: Path, volume: str) -> None:
    guest = launch(mesh, faults, volume, "outage", timeout=5)
    assert guest.receive() == "waiting"
    with mesh.frozen():
        answer = guest.ask("")
    mesh.wait_until_healthy()
    assert (answer, guest.ask("")) == ("waiting", "outage passed")


def test_a_full_volume_says_what_it_has_left(mesh: Mesh, faults: Path, volume: str) -> None:
    assert (
        mesh.launch([faults, "--", "full_volume"], volume, "--timeout=60", IN_MEMORY).receive()
        == "full_volume passed"
    )


def test_neither_library_has_a_symbol_of_sqlite() -> None:
    for library in ("libtallyguard.a", "libtallyguard.so"):
        dynamic = ["--dynamic"] if library.endswith(".so") else []
        listing = [
            "nm",
            "--extern-only",
            "--just-symbols",
            *dynamic,
            BUILT / "prefix/lib" / library,
        ]
        symbols = subprocess.run(listing, capture_output=True, text=True, check=True).stdout.split()
        assert "tg_sql_open" in symbols
        assert [it for it in symbols if it.startswith("sqlite3")] == []


def test_the_old_header_says_what_to_use() -> None:
    compiler = ["cc", "-fsyntax-only", f"-I{BUILT}/prefix/include", "-xc", "-"]
    source = "#include <tallyguard_sqlite.h>"
    result = subprocess.run(compiler, input=source, capture_output=True, text=True, check=False)
    assert result.returncode != 0
    assert "tg_sql_open" in result.stderr
