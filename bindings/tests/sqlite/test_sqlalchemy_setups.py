"""SQLAlchemy with a shared connection, with bound connections, and with its own `floor`."""

from collections.abc import Iterator

import pytest
from connections import framework_packages
from evaluated import Launch, Python


@pytest.fixture(scope="module")
def packages() -> Iterator[str]:
    with framework_packages() as folder:
        yield folder


@pytest.fixture
def python(launch: Launch, packages: str) -> Python:
    return launch().run(
        f"import sys; sys.path.insert(0, {packages!r})",
        "import tallyguard.sqlalchemy, sqlalchemy as sa, sqlalchemy.orm as orm",
        "v = Volume.open()",
        "def make(**more):",
        "    url = 'sqlite+tallyguard:///site'",
        "    return sa.create_engine(url, connect_args={'volume': v}, **more)",
    )


def test_a_static_pool_replaces_its_connection_only_once_all_have_left_it(python: Python) -> None:
    python.run(
        "engine = make(poolclass=sa.StaticPool, isolation_level='AUTOCOMMIT')",
        "first = engine.connect(); first.exec_driver_sql('PRAGMA foreign_keys = ON')",
        "second = engine.connect(); second.close(); third = engine.connect()",
    )
    assert python("first.exec_driver_sql('PRAGMA foreign_keys').scalar()") == 1
    python.run("first.close(); third.close()")
    assert python("engine.connect().exec_driver_sql('PRAGMA foreign_keys').scalar()") == 0


def test_a_user_who_comes_as_the_pool_takes_a_connection_back_gets_no_setting(
    python: Python,
) -> None:
    python.run(
        "comers = []",
        "class Eager(sa.QueuePool):",
        "    def _do_return_conn(self, entry):",
        "        super()._do_return_conn(entry)",
        "        comers or comers.append(engine.connect())",
        "engine = make(poolclass=Eager, isolation_level='AUTOCOMMIT')",
        "first = engine.connect(); first.exec_driver_sql('PRAGMA foreign_keys = ON')",
        "first.close()",
    )
    assert python("comers[0].exec_driver_sql('PRAGMA foreign_keys').scalar()") == 0


def test_a_session_takes_a_setting_only_on_a_connection_that_it_binds(python: Python) -> None:
    python.run(
        "engine = make(isolation_level='AUTOCOMMIT'); db = engine.connect()",
        "table = sa.Table('t', sa.MetaData(), sa.Column('v', sa.Integer)); table.create(db)",
        "session = orm.Session(binds={table: db}); session.execute(table.select()).all()",
        "db.exec_driver_sql('PRAGMA foreign_keys = ON'); session.close()",
        "db.exec_driver_sql('PRAGMA recursive_triggers = ON')",
        "other = orm.Session(binds={table: engine})",
        "lent = other.connection(bind_arguments={'bind': engine})",
    )
    assert python("db.exec_driver_sql('PRAGMA foreign_keys').scalar()") == 1
    refusal = python.failure("lent.exec_driver_sql('PRAGMA foreign_keys = ON')")
    assert "changed in a session" in refusal["message"]


def test_a_table_with_an_index_on_floor_takes_a_row_whatever_it_holds(python: Python) -> None:
    schema = (
        "CREATE TABLE t (x); CREATE INDEX i ON t (floor(x));"
        " INSERT INTO t VALUES (NULL), ('word'), ('2.5'), (x'00'), (1e30), (9e999)"
    )
    python.run(
        "old = sqlite3.connect(':memory:')",
        "old.create_function('floor', 1, lambda x: x, deterministic=True)",
        f"old.executescript({schema!r}); v.connect('site').restore(old.serialize())",
        "db = make(isolation_level='AUTOCOMMIT').connect()",
        "db.exec_driver_sql('INSERT INTO t VALUES (1.5)')",
    )
    query = "SELECT typeof(floor(x)) FROM t INDEXED BY i WHERE floor(x) < 3"
    assert python(f"db.exec_driver_sql({query!r}).scalars().all()") == ["integer"] * 2
