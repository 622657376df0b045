"""Under gevent's patches a thread is a greenlet, and the package's locks must keep those apart."""

import shutil
import tempfile
from pathlib import Path

from evaluated import Launch
from harness import BUILT


def test_a_greenlet_sees_no_row_of_anothers_unfinished_write(launch: Launch) -> None:
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(BUILT / "greenlet", folder, dirs_exist_ok=True)
        Path(folder).chmod(0o755)
        python = launch().run(
            f"import sys; sys.path.insert(0, {folder!r})",
            "import gevent.monkey; gevent.monkey.patch_all()",
            "db = Volume.open().connect('db', isolation_level=None, check_same_thread=False)",
            "db.execute('CREATE TABLE t (v UNIQUE)')",
            "readers = []",
            "def read(): return db.execute('SELECT v FROM t').fetchall()",
            "def after_a_switch(v): readers.append(gevent.spawn(read)); gevent.idle(); return v",
            "db.create_function('after_a_switch', 1, after_a_switch)",
        )
        failure = python.failure("db.execute('INSERT INTO t VALUES (7), (after_a_switch(7))')")
        assert failure["error"] == "IntegrityError"
        assert python("[reader.get() for reader in readers]") == [[]]
