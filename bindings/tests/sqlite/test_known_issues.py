"""Where SQLAlchemy on a sealed database still fails. Each test asserts the right outcome."""

import json
from collections.abc import Iterator

import pytest
from connections import framework_packages
from evaluated import Launch, Python


class KnownIssueError(Exception):
    """Only this counts as the expected failure."""


known_issue = pytest.mark.xfail(raises=KnownIssueError, strict=True)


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


def expect_to_work(python: Python, statement: str, symptom: str) -> None:
    python.start(statement)
    answer = json.loads(python.guest.receive())
    if symptom in answer.get("message", ""):
        raise KnownIssueError(answer["message"])
    assert "error" not in answer, answer


@known_issue
def test_known_issue_a_static_pool_closes_no_connection_that_is_in_use(python: Python) -> None:
    python.run(
        "engine = make(poolclass=sa.StaticPool, isolation_level='AUTOCOMMIT')",
        "first = engine.connect(); first.exec_driver_sql('PRAGMA foreign_keys = ON')",
        "second = engine.connect()",
    )
    expect_to_work(python, "first.exec_driver_sql('SELECT 1')", "closed database")


@known_issue
def test_known_issue_a_session_that_binds_a_connection_takes_a_setting(python: Python) -> None:
    python.run(
        "db = make(isolation_level='AUTOCOMMIT').connect()",
        "table = sa.Table('t', sa.MetaData(), sa.Column('v', sa.Integer)); table.create(db)",
        "session = orm.Session(binds={table: db}); session.execute(table.select()).all()",
    )
    expect_to_work(python, "db.exec_driver_sql('PRAGMA foreign_keys = ON')", "changed in a session")


@known_issue
def test_known_issue_a_table_with_an_index_on_floor_and_a_null_takes_a_row(python: Python) -> None:
    schema = "CREATE TABLE t (x); CREATE INDEX i ON t (floor(x)); INSERT INTO t VALUES (NULL)"
    python.run(
        "old = sqlite3.connect(':memory:')",
        "old.create_function('floor', 1, lambda x: x, deterministic=True)",
        f"old.executescript({schema!r}); v.connect('site').restore(old.serialize())",
        "db = make(isolation_level='AUTOCOMMIT').connect()",
    )
    expect_to_work(python, "db.exec_driver_sql('INSERT INTO t VALUES (1.5)')", "another SQLite")
