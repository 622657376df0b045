"""A withheld body that lets other greenlets run withholds nothing of theirs."""

import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from evaluated import Launch, Python
from harness import BUILT, Mesh

PAY = "db.execute('INSERT INTO t VALUES (0)')"
COUNT = "v.connect('db').execute('SELECT count(*) FROM t WHERE v > 0').fetchone()[0]"


@pytest.fixture
def python(launch: Launch) -> Iterator[Python]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        shutil.copytree(BUILT / "greenlet/greenlet", Path(folder, "greenlet"))
        first = launch().run("Volume.open().connect('db').execute('CREATE TABLE t (v)')")
        first.guest.finish()
        yield launch(timeout=5).run(
            f"import sys; sys.path.insert(0, {folder!r})",
            "from greenlet import getcurrent, greenlet",
            "v = Volume.open()",
            "db, own = (v.connect('db', isolation_level=None) for _ in range(2))",
            "def body(n):",
            "    own.execute('INSERT INTO t VALUES (?)', [n])",
            "    getcurrent().parent.switch()",
            "    own.execute('INSERT INTO t VALUES (?)', [n])",
            "    return n",
            "a, b = (greenlet(lambda n: withhold(lambda: body(n))) for _ in range(2))",
        )


def test_a_commit_waits_for_the_mesh_beside_a_waiting_body(mesh: Mesh, python: Python) -> None:
    python.run("a.switch(1)")
    with mesh.frozen():
        assert python.failure(PAY)["code"] == "unavailable"


def test_a_commit_waits_for_the_mesh_after_bodies_overlapped(mesh: Mesh, python: Python) -> None:
    assert python("a.switch(1); b.switch(2)", f"a.switch(), b.switch(), {COUNT}") == (1, 2, 4)
    with mesh.frozen():
        assert python.failure(PAY)["code"] == "unavailable"


def test_a_body_that_has_waited_is_in_doubt_in_an_outage(mesh: Mesh, python: Python) -> None:
    python.run("a.switch(1)")
    with mesh.frozen():
        assert python.failure("a.switch()")["in_doubt"]
