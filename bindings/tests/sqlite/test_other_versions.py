"""Databases whose indexes another SQLite has computed, from Python and from the `sql` sample."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from evaluated import Launch, Python
from harness import Guest, Mesh

CLASHING = "SELECT count(*) FROM u WHERE upper(v) = 'A'"
REBUILT = "SELECT count(*) FROM t INDEXED BY i WHERE upper(v) = 'A'"
COPY = (
    "CREATE TABLE new (v)",
    "CREATE UNIQUE INDEX k ON new (upper(v))",
    "INSERT OR IGNORE INTO new SELECT * FROM u",
    "DROP TABLE u",
    "ALTER TABLE new RENAME TO u",
)
SCHEMA = """
CREATE TABLE t (v); CREATE INDEX i ON t (upper(v)); INSERT INTO t VALUES ('a'), ('A');
CREATE TABLE u (v); CREATE UNIQUE INDEX j ON u (upper(v)); INSERT INTO u SELECT v FROM t;
"""


def restored(launch: Launch, options: str = "", function: str = "upper") -> Python:
    """Restores a file whose writer had a `function` that does nothing."""
    return launch().run(
        "import sqlite3; v = Volume.open(); old = sqlite3.connect(':memory:')",
        f"old.create_function({function!r}, 1, lambda text: text, deterministic=True)",
        f"old.executescript({SCHEMA.replace('upper', function)!r})",
        "v.connect('main.db').restore(old.serialize())",
        f"db = v.connect('main.db', {options})",
        "def one(sql): return db.execute(sql).fetchone()[0]",
    )


@pytest.mark.parametrize("options", ["", "isolation_level=None", "autocommit=False"])
def test_rows_that_now_clash_are_read_backed_up_and_copied(launch: Launch, options: str) -> None:
    python = restored(launch, options)
    assert python(f"one({REBUILT!r}), one({CLASHING!r})") == (2, 2)
    assert "index j" in str(python.failure("db.execute('INSERT INTO u VALUES (1)')"))
    python.run("db.rollback(); db.backup(copy := sqlite3.connect(':memory:'))")
    assert python("copy.execute('SELECT v FROM u').fetchall()") == [("a",), ("A",)]
    assert python("""sum('INSERT INTO "u"' in line for line in db.iterdump())""") == 2
    python.run(*(f"db.execute({sql!r})" for sql in COPY), "db.commit()")
    checks = f"one({CLASHING!r}), one('SELECT count(*) FROM u'), one('PRAGMA integrity_check')"
    assert python(checks) == (1, 1, "ok")


@pytest.mark.parametrize("options", ["", "autocommit=False"])
def test_an_index_is_rebuilt_once_its_function_is_defined(launch: Launch, options: str) -> None:
    python = restored(launch, options, function="own")
    assert python("one('SELECT count(*) FROM t')") == 2
    assert "own()" in str(python.failure("db.execute('INSERT INTO t VALUES (1)')"))
    python.run("db.rollback(); db.create_function('own', 1, str.upper, deterministic=True)")
    python.run("""db.execute("INSERT INTO t VALUES ('a')")""")
    assert python(f"one({REBUILT.replace('upper', 'own')!r})") == 3


@pytest.mark.parametrize("function", ["None", "lambda *_: 1 / 0"])
def test_an_fts_table_is_rebuilt_whatever_has_become_of_a_function(
    launch: Launch, function: str
) -> None:
    python = launch().run("import sqlite3; db = Volume.open().connect('f')")
    if python("sqlite3.sqlite_version_info >= (3, 52)"):
        pytest.skip("it needs a SQLite that writes reals with other digits")
    python.run(
        f"for name in 'format', 'typeof', 'count': db.create_function(name, -1, {function})",
        "db.execute('CREATE VIRTUAL TABLE f USING fts5(x)')",
        "db.backup(plain := sqlite3.connect(':memory:'))",
        "plain.executescript('INSERT INTO f VALUES (0.1 + 0.2)'); db.restore(plain.serialize())",
    )
    search = "SELECT rowid FROM f(char(34) || (0.1 + 0.2) || char(34))"
    assert python(f"db.execute({search!r}).fetchall()") == [(1,)]


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    mount = 'mount -t tmpfs -o size=24m none "$0" && echo ready && cat'
    holder = Guest(["unshare", "-Urm", "sh", "-c", mount, tmp_path])
    if not holder.receive():
        pytest.skip("`unshare -Urm` cannot mount a tmpfs here")
    yield Path(f"/proc/{holder.process.pid}/root{tmp_path}")
    holder.finish()


def test_rows_are_read_on_a_full_disk_and_the_index_is_rebuilt_once_it_has_room(
    launch: Launch, small_disk: Path
) -> None:
    python = restored(partial(launch, disk=str(small_disk / "volume")))
    with suppress(OSError):
        (small_disk / "filler").write_bytes(bytes(24 << 20))
    search = REBUILT.replace("INDEXED BY i", "")
    assert python(f"one({search!r})") == 2
    write = """db.execute("INSERT INTO t VALUES ('a')")"""
    assert "host's disk" in python.failure(write)["message"]
    (small_disk / "filler").unlink()
    assert python("db.rollback()", write, f"one({REBUILT!r})") == 3


def test_the_sample_does_the_same(launch: Launch, mesh: Mesh, volume: str) -> None:
    assert restored(launch).guest.finish() == 0
    order = ["order", "set-program", "sql", "--yes", f"--volume={volume}"]
    subprocess.run([mesh.tallyguard, *order, "--mesh", mesh.folder / "mesh"], check=True)
    sample = mesh.launch(["sql"], volume, "--timeout=60")
    assert json.loads(boot := sample.receive())["ok"], boot

    def ask(sql: str) -> Any:
        return json.loads(sample.ask(json.dumps({"op": "execute", "sql": sql})))

    assert [ask(sql)["rows"] for sql in (REBUILT, CLASHING)] == [[[2]], [[2]]]
    assert "index j" in ask("INSERT INTO u VALUES (1)")["message"]
    assert all(ask(sql)["ok"] for sql in ("BEGIN", *COPY, "INSERT INTO u VALUES (1)", "COMMIT"))
    assert [ask(sql)["rows"] for sql in (CLASHING, "PRAGMA integrity_check")] == [[[1]], [["ok"]]]
