"""The Python package, from its wheel, in real enclaves."""

import json
import mmap
import os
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


def test_a_database_is_sealed_under_its_name(mesh: Mesh, launch: Launch, volume: str) -> None:
    name = "a b/c?vfs=unix#%41é"
    python = launch().run(OPEN, f"db = v.connect({name!r}, timeout=1)")
    assert python("type(db).__module__ == 'tallyguard.sql'")
    python.run("db.execute('CREATE TABLE t (v UNIQUE)')")
    python.run(
        "with db: db.execute('INSERT INTO t VALUES (?) RETURNING v', ['a-secret']).fetchall()"
    )
    clash = python.failure("with db: db.execute('INSERT INTO t SELECT v FROM t')")
    assert (clash["error"], clash["code"]) == ("IntegrityError", None)
    assert all(b"a-secret" not in file.read_bytes() for file in (mesh.folder / volume).iterdir())

    python = launch().run(OPEN, f"db = v.connect({name!r})")
    assert python("db.execute('SELECT v FROM t').fetchall()") == [("a-secret",)]
    assert python("list(v.scan())[0]") == f"sqlite/{name}\0".encode()
    assert python("db.close()", f"v.delete_database({name!r})", "v.scan()") == {}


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


def test_a_bare_writer_is_a_file_that_only_appends(launch: Launch) -> None:
    python = launch().run(*BARE, OPEN_BARE, "import array, gzip, io", "draft = owner.draft()")
    python.run("with gzip.open(draft.create('zipped'), 'wt') as text: text.write('words')")
    python.run("log = draft.create('log')", "log.reserve(1 << 20)")
    assert python("log.write(array.array('H', [0x6161])), log.write(b''), log.tell()") == (2, 0, 2)
    python.run("born = draft.sync('').advance()", "log.write(b'taken back')", "log.take_back()")
    for call, error in (
        ("log.write('text')", "TypeError"),
        ("log.fileno()", "UnsupportedOperation"),
        ("log.seek(0)", "UnsupportedOperation"),
        ("log.truncate(0)", "UnsupportedOperation"),
        ("log.reserve(-1)", "OverflowError"),
        ("owner.draft().include(io.BufferedWriter(owner.draft().create('x')))", "TypeError"),
    ):
        assert python.failure(call)["error"] == error
    python.run("log.write(b'b')", "owner.draft().assume_durable('').advance()")
    assert python.failure("log.take_back()")["code"] == "bad_request"
    python.run("draft = owner.draft()", "draft.include(log)", "log.write(b'c')", "log.close()")
    assert python.failure("log.write(b'late')")["error"] == "ValueError"
    python.run("draft.sync('').advance()")
    assert python("owner.open_file(born, 'log').read()") == b"aabc"
    assert python("gzip.decompress(owner.open_file(born, 'zipped').read())") == b"words"


def test_a_bare_write_that_the_disk_refuses_appends_nothing(launch: Launch) -> None:
    python = launch().run(*BARE, OPEN_BARE, "import errno, resource", "draft = owner.draft()")
    python.run(
        "log = draft.create('log'); log.write(b'fits')",
        "resource.setrlimit(resource.RLIMIT_FSIZE, (5000, 5000))",
        "try: log.write(bytes(6000))",
        "except OSError as error: refusal = errno.errorcode[error.errno]",
    )
    assert python("refusal, log.tell()") == ("EFBIG", 4)
    assert python("owner.open_file(draft.sync('').advance(), 'log').read()") == b"fits"


@pytest.mark.parametrize("route", ["write", "mapping", "truncate"])
def test_no_bare_state_is_acked_with_bytes_that_its_writer_was_not_given(
    mesh: Mesh, launch: Launch, volume: str, route: str
) -> None:
    python = launch().run(*BARE, OPEN_BARE, "stage(b'one').advance()", "draft = owner.draft()")
    python.run("draft.replace('state').write(owner.key('state').seal(b'two'))")
    with (path := max((mesh.folder / volume).glob("*.state"))).open("r+b", buffering=0) as file:
        if route == "write":
            file.write(b"damage")
        elif route == "mapping":
            mmap.mmap(file.fileno(), 0)[:6] = b"damage"
        else:
            os.truncate(path, 5)
        refused = python.failure("draft.sync(b'two').advance()")
    assert (refused["code"], refused["fatal"], refused["in_doubt"]) == ("io", True, False)
    assert launch().run(*BARE, OPEN_BARE)("state") == b"one"


def test_no_number_is_cut_short_on_its_way_to_or_from_the_library(launch: Launch) -> None:
    python = launch().run(*BARE, OPEN_BARE, "born = stage(b'one').advance()")
    for call in ("owner.open_file({}, 'state')", "owner.draft().retire({}, 'state')"):
        for counter in ("born + 2**64", "born - 2**64"):
            assert python.failure(call.format(counter))["error"] == "OverflowError"
    # Its low 32 bits say 5 bytes, and no machine has the memory for all of it.
    python.run("from tallyguard._library import Bytes", "five = b'12345'")
    assert python.failure("Bytes(id(five), 2**62 + 5).copy()")["error"] == "MemoryError"


ADD = ("def add(tx):", "    tx.put('n', n := str(int(tx.get('n') or 0) + 1))", "    return int(n)")


def test_a_transaction_sees_its_own_writes_and_keeps_all_or_none(launch: Launch) -> None:
    python = launch().run(OPEN, "v.put('old', 'x')", "kept = []")
    python.run(
        "def body(tx):",
        "    kept.append(tx)",
        "    tx.put('new', bytearray(b'\\0')); tx.put('empty', ''); tx.delete('old')",
        "    return [tx.get(key) for key in ('new', 'empty', 'old')]",
        "async def awaits(tx): pass",
    )
    for failing, error in (
        ("lambda tx: (body(tx), 1 / 0)", "ZeroDivisionError"),
        ("lambda tx: (body(tx), tx.put('large', bytes(2 << 20)))", "Error"),
        ("lambda tx: (body(tx), tx.put('key', 7))", "TypeError"),
        ("lambda tx: (body(tx), v.put('another', 'way'))", "Error"),
        ("lambda tx: (body(tx), v.transact(body))", "Error"),
        ("lambda tx: (body(tx), kept[0].get('old'))", "Error"),
        ("lambda tx: (body(tx), awaits(tx))[1]", "TypeError"),
    ):
        assert python.failure(f"v.transact({failing})")["error"] == error
        assert python("v.scan()") == {b"old": b"x"}
    assert python("v.transact(body), len(kept)") == ([b"\0", b"", None], 8)
    assert python.failure("kept[-1].put('late', '')")["code"] == "bad_request"
    assert launch().run(OPEN)("v.scan()") == {b"empty": b"", b"new": b"\0"}


@pytest.mark.parametrize("wait", ["v.transact({})", "asyncio.run(aio.Volume(v).transact({}))"])
@pytest.mark.parametrize("body", ["lambda tx: tx.get('key')", "lambda tx: {}[tx.get('key')]"])
def test_a_replaced_instance_gets_neither_a_bodys_result_nor_its_exception(
    launch: Launch, wait: str, body: str
) -> None:
    first = launch().run(OPEN, "import asyncio; from tallyguard import aio", "v.put('key', 'PIN')")
    launch().run(OPEN)
    first.run(f"try: {wait.format(body)}", "except Exception as error: caught = error")
    assert first("caught.code, caught.__context__, caught.__cause__") == ("fenced", None, None)


def test_threads_and_tasks_with_slow_bodies_lose_no_update(launch: Launch) -> None:
    python = launch().run(OPEN, *ADD, "import asyncio, time; from tallyguard import aio")
    python.run(
        "def slow(tx):",
        "    n = int(tx.get('n') or 0) + 1; time.sleep(0.0005); tx.put('n', str(n)); return n",
        "async def main(a):",
        "    threads = [asyncio.to_thread(v.transact, slow) for _ in range(100)]",
        "    puts = [asyncio.to_thread(v.put, 'other', '') for _ in range(100)]",
        "    tasks = [a.transact(add) for _ in range(200)]",
        "    return await asyncio.gather(*threads, *tasks, *puts)",
    )
    assert python("sorted(asyncio.run(main(aio.Volume(v)))[:300])") == list(range(1, 301))


def test_threads_that_take_turns_keep_their_cores_and_their_own_state(launch: Launch) -> None:
    python = launch().run(OPEN, *ADD, "import os, threading, concurrent.futures as futures")
    python.run(
        "own, cores = threading.local(), sorted(os.sched_getaffinity(0))",
        # Each thread leaves at another point, with the turn, and the rest must go on without it.
        "def caller(n):",
        "    own.n, allowed = n, set(cores[: 1 + n % len(cores)])",
        "    os.sched_setaffinity(0, allowed)",
        "    for _ in range(n):",
        "        assert v.transact(lambda tx: add(tx) and own.n) == n",
        "        assert os.sched_getaffinity(0) == allowed",
        "list(futures.ThreadPoolExecutor(64).map(caller, range(64)))",
    )
    assert python("int(v.get('n'))") == sum(range(64))


def test_asyncio_has_every_call_and_its_loop_runs_while_the_mesh_is_silent(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch().run(*ADD, "import asyncio, tallyguard", "run = asyncio.Runner().run")
    python.run("v = run(tallyguard.aio.Volume.open())", "from tallyguard import aio")
    calls = "{it for it in vars(%s) if it[0] != '_'}"
    assert python(f"{calls % 'Volume'} - {calls % 'aio.Volume'}") == {"uri"}
    assert python("run(v.put('a', '1')) - v.epoch, run(v.delete('b')) - v.epoch") == (1, 2)
    assert python("run(v.get('a')), run(v.get('b')), run(v.scan())") == (b"1", None, {b"a": b"1"})
    conflict = python.failure("run(v.apply(Batch().put('b', '').expect('a', None)))")
    assert (conflict["error"], conflict["index"]) == ("Conflict", 1)
    assert python.failure("run(v.put('k' * 1025, ''))")["code"] == "too_large"
    assert python("run(v.usage())[:2], 'nonce' not in run(v.prove('nonce'))") == ((1, 2), True)
    python.run(
        "async def start():",
        "    tasks = [asyncio.create_task(v.transact(add)) for _ in range(100)]",
        "    await asyncio.sleep(0.2)",
        "    tasks[0].cancel()",
        "    return tasks[1:]",
        "async def finish(): return await asyncio.gather(*tasks)",
    )
    with mesh.frozen():
        assert not python("tasks = run(start())", "any(task.done() for task in tasks)")
    assert python("run(finish())") == list(range(2, 101))
    assert python("asyncio.run(v.get('n'))") == b"100"
    launch().run(OPEN)
    assert python("run(v.wait_ended()).code") == "fenced"


def test_scans_take_a_range_and_come_in_pages(launch: Launch) -> None:
    python = launch().run(OPEN, "import asyncio; from tallyguard import aio", "a = aio.Volume(v)")
    python.run(
        "stored = {b'k%05d' % n: b'\\0' * (n % 7) for n in range(9000)}",
        "v.transact(lambda tx: [tx.put(*item) for item in stored.items()])",
        "v.put('', ''); v.put('z', 'z')",
        "async def collect(items): return [item async for item in items]",
    )
    assert (
        python("v.scan('k') == stored, list(v.items('k')) == list(stored.items())") == (True,) * 2
    )
    assert python("asyncio.run(collect(a.items())) == list(v.scan().items())")
    page = "scan_page('k', start='k00007', end='k00010', limit=%d)"
    first = ({b"k00007": b"", b"k00008": b"\0"}, b"k00009")
    assert python(f"tuple(v.{page % 2}), tuple(asyncio.run(a.{page % 2}))") == (first, first)
    assert python(f"v.{page % 3}.next, v.{page % 2**64}.next") == (None, None)
    assert python("list(v.items(end='')), list(v.items(start='y'))") == ([], [(b"z", b"z")])
    assert python.failure(f"v.{page % -1}")["code"] == "bad_request"
    size = sum(6 + n % 7 for n in range(9000)) + 2
    assert python("v.usage()[:2], v.usage().max_bytes > v.usage().bytes") == ((9002, size), True)


@pytest.mark.parametrize(("keys", "size"), [(1_000_000, 1), (80_000, 900), (1500, 60_000)])
def test_a_boot_takes_under_twice_the_data(launch: Launch, keys: int, size: int) -> None:
    peak = "int(open('/proc/self/status').read().split('VmHWM:')[1].split()[0]) * 1024"
    first = launch().run(OPEN, "import random", f"keys = random.sample(range(1 << 40), {keys})")
    first.run(
        f"def fill(tx, some): [tx.put(b'%016x' % key, bytes({size})) for key in some]",
        "for at in range(20): v.transact(lambda tx: fill(tx, keys[at::20]))",
    )
    assert first.guest.finish() == 0
    before, _, after = launch()(f"{peak}, not Volume.open(), {peak}")
    assert after - before < 1.5 * keys * (16 + size + 6) + (12 << 20)
