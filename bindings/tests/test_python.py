"""The Python package, from its wheel, in real enclaves."""

import json
import random
import subprocess
import sys
from pathlib import Path

import pytest
from evaluated import Launch
from harness import Mesh

OPEN = "v = Volume.open()"
CONNECT = (OPEN, "db = v.connect('app.db')")


def test_the_installed_wheel_is_typed_and_needs_an_enclave(tmp_path: Path) -> None:
    (tmp_path / "app.py").write_text("import tallyguard\ntallyguard.Volume.open().put('key', 1)\n")

    def output(*arguments: str) -> str:
        done = subprocess.run(
            [sys.executable, *arguments], cwd=tmp_path, input="", capture_output=True, text=True
        )
        return done.stdout + done.stderr

    assert 'Argument 2 to "put"' in output("-m", "mypy", "--strict", "app.py")
    assert "Alarm: no platform launched this process" in output("app.py")


def test_keys_and_values_are_kept_across_launches(launch: Launch) -> None:
    first = launch("--set", "port=8080").run(OPEN)
    assert first("setting('port'), setting('absent')") == ("8080", None)
    assert first("v.put('é', b'\\0a\\0') - v.epoch, v.put(b'', '') - v.epoch") == (1, 2)
    first.run("v.put(bytearray(b'b/1'), memoryview(bytes(1 << 20)))", "v.put('b/2', 'x')")
    first.run("v.delete('b/2')", "v.close()", "v.close()")
    assert first.failure("v.get('é')")["code"] == "bad_request"

    second = launch().run(OPEN)
    assert second("v.get('é'), v.get(''), v.get('b/2')") == (b"\0a\0", b"", None)
    assert second("v.scan('b/') == {b'b/1': bytes(1 << 20)}, v.scan('c')") == (True, {})
    quote = json.loads(second("v.attest('nonce')"))
    assert bytes(quote["statement"]["body"]["challenge"]) == b"nonce"
    assert "evaluator.pyz" in json.dumps(quote["token"])
    assert "counter" in second("v.prove('nonce')")

    second.run("v.destroy()")
    assert launch().failure(OPEN)["code"] == "destroyed"


def test_bad_arguments_change_nothing(launch: Launch) -> None:
    python = launch().run(OPEN)
    assert python.failure("v.put('key', 7)")["error"] == "TypeError"
    assert python.failure("v.put('key', None)")["error"] == "TypeError"
    assert python.failure("v.put('k' * 1025, '')")["code"] == "too_large"
    assert (
        python.failure("v.apply(Batch().put('a', '').put('b', bytes(2 << 20)))")["code"]
        == "too_large"
    )
    for name in ("", ":memory:", "a\0b"):
        assert python.failure(f"v.connect({name!r})")["error"] == "ValueError"
    assert python.failure(OPEN)["code"] == "bad_request"
    assert python("v.scan()") == {}


def test_conditional_batches_from_many_threads_lose_no_update(launch: Launch) -> None:
    python = launch().run(OPEN, "v.apply(Batch().expect('n', None).put('n', '0'))")
    conflict = python.failure("v.apply(Batch().delete('n').expect('n', None).expect('n', '0'))")
    assert (conflict["error"], conflict["index"], conflict["in_doubt"]) == ("Conflict", 2, False)
    python.run(
        "from concurrent.futures import ThreadPoolExecutor",
        "def add(_):",
        "    while True:",
        "        seen = v.get('n')",
        "        try: return v.apply(Batch().expect('n', seen).put('n', str(int(seen) + 1)))",
        "        except Conflict: pass",
    )
    assert python("len(set(ThreadPoolExecutor(8).map(add, range(200)))), v.get('n')") == (
        200,
        b"200",
    )


@pytest.mark.parametrize("call", ["v.delete('key')", "db.execute('SELECT * FROM sqlite_schema')"])
def test_a_child_of_fork_gets_an_error(launch: Launch, call: str) -> None:
    python = launch().run(*CONNECT, "v.put('key', 'kept')", "import os")
    python.run(
        "if (child := os.fork()) == 0:",
        f"    try: {call}",
        "    except Exception as error: os._exit(7 if 'fork' in str(cause(error) or error) else 1)",
        "    os._exit(0)",
    )
    assert python("os.waitstatus_to_exitcode(os.wait()[1]), v.get('key')") == (7, b"kept")


def test_an_idle_instance_is_told_that_it_is_fenced_and_its_disk_goes_stale(
    mesh: Mesh, launch: Launch, volume: str
) -> None:
    first = launch().run(OPEN, "v.put('key', 'secret')")
    first.guest.send(json.dumps(["raise v.wait_ended()", "None"]))
    launch(disk=mesh.copy_disk(volume, f"{volume}-copy")).run(OPEN, "v.delete('key')")
    assert json.loads(first.guest.receive())["error"] == "Fenced"
    fenced = first.failure("v.get('key')")
    assert (fenced["code"], fenced["fatal"]) == ("fenced", True)
    refused = launch().failure(OPEN)
    assert (refused["error"], refused["code"]) == ("Alarm", "stale")


def test_without_a_majority_reads_fail_and_writes_are_in_doubt(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.execute('CREATE TABLE t (v)')")
    python.run("db.execute('INSERT INTO t VALUES (1)')", "reader = v.connect('app.db')")
    with mesh.frozen():
        calls = ("reader.execute('SELECT * FROM t')", "db.commit()", "v.put('key', '')")
        failures = [python.failure(call) for call in calls]
    assert [it["error"] for it in failures] == ["Unavailable"] * 3
    assert [it["in_doubt"] for it in failures] == [False, True, True]
    mesh.wait_until_healthy()
    assert python("db.execute('SELECT * FROM t').fetchall()") == [(1,)]
    assert launch().run(*CONNECT)("db.execute('PRAGMA integrity_check').fetchall()") == [("ok",)]


def test_sqlite3_opens_a_sealed_database(mesh: Mesh, launch: Launch, volume: str) -> None:
    name = "a b/c?vfs=unix#%41é"
    python = launch().run(OPEN, f"db = v.connect({name!r}, timeout=1)")
    assert python("type(db) is sqlite3.Connection")
    python.run("db.execute('CREATE TABLE t (v UNIQUE)')")
    python.run(
        "with db: db.execute('INSERT INTO t VALUES (?) RETURNING v', ['a-secret']).fetchall()"
    )
    clash = python.failure("with db: db.execute('INSERT INTO t SELECT v FROM t')")
    assert (clash["error"], clash["code"]) == ("IntegrityError", None)
    assert all(b"a-secret" not in file.read_bytes() for file in (mesh.folder / volume).iterdir())

    python = launch().run(OPEN, f"db = sqlite3.connect(v.uri({name!r}), uri=True)")
    assert python("db.execute('SELECT v FROM t').fetchall()") == [("a-secret",)]
    assert python("list(v.scan())[0]") == f"sqlite/{name}\0".encode()
    assert python("db.close()", f"v.delete_database({name!r})", "v.scan()") == {}


def test_the_system_sqlite_is_refused_what_would_skip_the_mesh(
    launch: Launch, tmp_path: Path
) -> None:
    python = launch().run(OPEN, "db = v.connect('app.db', isolation_level=None)")
    python.run("db.execute('CREATE TABLE t AS SELECT 1 AS v')")
    for sql, words in (
        ("PRAGMA locking_mode = EXCLUSIVE", "exclusive locking"),
        ("PRAGMA journal_mode = OFF", "needs its journal"),
        (f"VACUUM INTO 'file:{tmp_path}/plain?vfs=unix'", "no other file"),
        ("INSERT INTO t VALUES (2), (3) RETURNING v", "BEGIN and COMMIT"),
    ):
        assert words in python.failure(f"db.execute({sql!r}).fetchone()")["message"]
    immutable = python.failure("sqlite3.connect(v.uri('app.db') + '&immutable=1', uri=True)")
    assert "skip the mesh" in immutable["message"]
    assert python("db.execute('PRAGMA journal_mode = WAL').fetchall()") == [("delete",)]
    assert python("db.execute('VACUUM').execute('SELECT v FROM t').fetchall()") == [(1,)]


@pytest.mark.parametrize(
    "before",
    [
        pytest.param("db.execute('SELECT * FROM t').fetchall()", id="a-cached-page"),
        pytest.param("(cursor := db.execute('SELECT * FROM t')).fetchone()", id="an-open-cursor"),
        pytest.param("db.execute('DELETE FROM t WHERE 0')", id="an-implicit-transaction"),
    ],
)
def test_a_replaced_instance_selects_nothing(launch: Launch, before: str) -> None:
    first = launch().run(*CONNECT, "db.execute('CREATE TABLE t AS VALUES (1), (2), (3)')", before)
    launch().run(OPEN)
    assert first.failure("db.execute('SELECT count(*) FROM t')")["error"] == "Fenced"


def test_a_database_is_intact_after_kills_in_the_middle_of_commits(launch: Launch) -> None:
    rng, acked = random.Random(1), 0
    for _ in range(6):
        python = launch().run(*CONNECT)
        python.run("db.execute('CREATE TABLE IF NOT EXISTS t (n INTEGER PRIMARY KEY, v UNIQUE)')")
        assert python("db.execute('PRAGMA integrity_check').fetchall()") == [("ok",)]
        count, last = python("db.execute('SELECT count(*), ifnull(max(n), 0) FROM t').fetchone()")
        assert count == last >= acked
        insert = "db.execute('INSERT INTO t (v) VALUES (randomblob(9000))').lastrowid"
        forever = f"while True: row = {insert}; db.commit(); print(row, flush=True)"
        python.guest.send(json.dumps([forever, "None"]))
        acked = max(int(python.guest.receive()) for _ in range(rng.randrange(1, 100)))
        python.guest.process.kill()


BARE = (
    "def load(head):",
    "    if head.counter is None: head.verify_empty(); return b''",
    "    with head.open_file(head.counter, 'state') as file:",
    "        state = head.key('state').open(file.read())",
    "    head.verify(state)",
    "    return state",
    "def stage(state):",
    "    draft = owner.draft()",
    "    draft.replace('state').write(owner.key('state').seal(state))",
    "    return draft.sync(state)",
)
OPEN_BARE = "owner, state = bare.Owner.open(load)"


def test_the_bare_api_boots_on_the_acked_state_or_refuses(
    mesh: Mesh, launch: Launch, volume: str
) -> None:
    first = launch().run(*BARE, OPEN_BARE, "stage(b'one').advance()")
    old = mesh.copy_disk(volume, f"{volume}-old")
    counter = first("synced = stage(b'two')", "synced.advance()")
    assert first.failure("synced.advance()")["code"] == "bad_request"
    assert first("owner.files(), owner.confirm()") == ([(counter, "state")], counter)
    first.run("never_advanced = stage(b'three')")

    second = launch().run(*BARE, OPEN_BARE)
    assert second("state") == b"two"
    assert first.failure("never_advanced.advance()")["error"] == "Fenced"
    assert first.failure("raise owner.wait_ended()")["error"] == "Fenced"
    assert launch(disk=old).failure(*BARE, OPEN_BARE)["code"] == "stale"
    for loader, error, code in (
        ("lambda head: b'two'", "Error", "bad_request"),
        ("lambda head: head.verify(b'one')", "Alarm", "corrupt"),
        ("lambda head: head.verify_empty()", "Alarm", "missing"),
        ("lambda head: 1 / 0", "ZeroDivisionError", None),
    ):
        refused = launch().failure(f"bare.Owner.open({loader})")
        assert (refused["error"], refused["code"]) == (error, code)
    assert second("owner.confirm()") > counter


def test_the_bare_api_keeps_a_log_that_grows(launch: Launch) -> None:
    python = launch().run(*BARE, OPEN_BARE, "draft = owner.draft()", "log = draft.create('log')")
    python.run("log.write(b'a')", "born = draft.sync('a').advance()", "draft = owner.draft()")
    python.run("log.write(b'b')", "draft.include(log)", "draft.sync('ab').advance()")
    assert python("owner.open_file(born, 'log').read(), len(owner.key('k').expose())") == (
        b"ab",
        32,
    )
    assert "challenge" in python("owner.attest('nonce')")
    assert "counter" in python("owner.prove('nonce')")
    python.run("draft = owner.draft()", "draft.retire(born, 'log')")
    assert python("draft.assume_durable('').advance()", "owner.files()") == []
    python.run("owner.destroy()")
    assert launch().failure(*BARE, OPEN_BARE)["code"] == "destroyed"


def test_no_number_is_cut_short_on_its_way_to_or_from_the_library(launch: Launch) -> None:
    python = launch().run(*BARE, OPEN_BARE, "born = stage(b'one').advance()")
    for call in ("owner.open_file({}, 'state')", "owner.draft().retire({}, 'state')"):
        for counter in ("born + 2**64", "born - 2**64"):
            assert python.failure(call.format(counter))["error"] == "OverflowError"
    # Its low 32 bits say 5 bytes, and no machine has the memory for all of it.
    python.run("from tallyguard._library import Bytes", "five = b'12345'")
    assert python.failure("Bytes(id(five), 2**62 + 5).copy()")["error"] == "MemoryError"
