"""A pragma does what it does on `sqlite3` or raises, and never reaches the pool's next user."""

from pathlib import Path
from typing import Any

import pytest
from evaluated import Python
from test_frameworks import DJANGO, ENGINE, KEYS_ON, Start, packages, start

__all__ = ["packages", "start"]

PROGRAMS = Path(__file__).with_name("pragma_programs.py").read_text()
FAMILY = (
    "off, on = 'PRAGMA foreign_keys = OFF', 'PRAGMA foreign_keys = ON'",
    "run('CREATE TABLE up (id INTEGER PRIMARY KEY, note TEXT)')",
    # SQLAlchemy reflects a key's action only from a constraint of the table.
    "key = 'FOREIGN KEY (id) REFERENCES up (id) ON DELETE CASCADE'",
    "run(f'CREATE TABLE down (id INTEGER, note TEXT, {key})')",
    "run('INSERT INTO up (id) VALUES (1)'); run('INSERT INTO down (id) VALUES (1)')",
    "write = 'INSERT INTO up (id) VALUES (2)'",
)
CHILDREN_AND_KEYS = "run('SELECT count(*) FROM down'), run('PRAGMA foreign_keys')"


def assert_refused(python: Python, *statements: str) -> None:
    failure = python.failure(*statements)
    assert failure["error"] == "ProgrammingError", failure
    assert "cannot be changed" in failure["message"]


@pytest.mark.parametrize("is_whole", [False, True], ids=["stock", "whole"])
@pytest.mark.parametrize(
    "user",
    ["connection", "lone connection", "session", "lone session", "bound session", "closure"],
    ids=lambda user: user.replace(" ", "_"),
)
def test_each_step_is_as_on_sqlite3_or_is_refused(start: Start, user: str, is_whole: bool) -> None:
    python = start(PROGRAMS)
    for keys in 0, 1:
        seen = python(f"compare(v, {user!r}, {keys}, {is_whole}, 60)")
        assert seen["obeyed"] > 10
        assert user == "lone connection" or seen["refused"] > 10


def test_no_pragma_at_all_reaches_the_next_user(start: Start) -> None:
    python = start(*ENGINE, "from contextlib import suppress", "run('CREATE TABLE t (v)')").run(
        "with engine.connect() as db: names = db.scalars(text('PRAGMA pragma_list')).all()",
        # These belong to the file or to the process.
        "names = set(names) - {'user_version', 'schema_version', 'application_id', 'data_version'}",
        "names -= {'default_cache_size', 'hard_heap_limit', 'soft_heap_limit', 'optimize'}",
        "def read(name):",
        "    with engine.connect() as db: return list(db.connection.execute(f'PRAGMA {name}'))",
        "def leaks(name, value, route):",
        # A new connection, since some pragmas leave `temp` in the old one's `database_list`.
        "    engine.dispose()",
        "    before = read(name)",
        "    with suppress(Exception), engine.connect() as db:",
        "        (db.exec_driver_sql, db.connection.execute)[route](f'PRAGMA {name} = {value}')",
        "    return read(name) != before",
        "cases = [(it, v, r) for it in names for v in (0, 1, 8192, 'memory') for r in (0, 1)]",
    )
    assert python("len(names) > 50, [it for it in cases if leaks(*it)]") == (True, [])


def test_a_pool_keeps_a_connection_whose_settings_are_unchanged(start: Start) -> None:
    python = start(*ENGINE, KEYS_ON, "opened = []").run(
        "event.listen(engine, 'connect', lambda *_: opened.append(1))",
        "event.listen(engine, 'checkout', lambda db, *_: db.execute(on))",
        *FAMILY,
        "for it in on, 'PRAGMA table_info(up)', 'PRAGMA defer_foreign_keys = 1': run(it)",
        "with sessionmaker(engine).begin() as it: it.execute(text('PRAGMA user_version = 1'))",
    )
    assert python("opened") == [1]


def test_the_pools_listeners_may_change_settings_after_a_session(start: Start) -> None:
    python = start(*ENGINE, "said = []").run(
        "def tidy(db, _): said.append(db.execute('PRAGMA analysis_limit = 400').fetchone())",
        "event.listen(engine, 'checkin', tidy)",
        "with sessionmaker(engine).begin() as it: it.execute(text('SELECT 1'))",
    )
    assert python("said[:], run('PRAGMA analysis_limit')") == ([(400,)], 0)


def test_the_drivers_own_connection_loses_no_rows_and_no_keys(start: Start) -> None:
    python = start(*ENGINE, KEYS_ON, *FAMILY)
    using = "with engine.connect() as db: raw, sql = db.connection, db.exec_driver_sql; "
    replace = "raw.executescript('REPLACE INTO up (id) VALUES (1)')"
    for refused in (
        f"sql(write); sql(off); {replace}; sql(on); db.commit()",
        "raw.execute(off); raw.execute(write); raw.execute(on)",
        "raw.executescript(f'BEGIN; {off}; DROP TABLE up; COMMIT')",
    ):
        assert_refused(python, using + refused)
        assert python(CHILDREN_AND_KEYS) == (1, 1)
    for obeyed in (f"raw.execute(off); {replace}", "raw.execute(off); sql('DROP TABLE up')"):
        assert python(using + obeyed + "; db.commit()", CHILDREN_AND_KEYS) == (1, 1)


@pytest.mark.parametrize("level", ["SERIALIZABLE", "AUTOCOMMIT"])
def test_a_session_cannot_make_a_setting_that_its_commit_would_lose(
    start: Start, level: str
) -> None:
    python = start(*ENGINE, KEYS_ON, *FAMILY)
    python.run(f"sessions = sessionmaker(engine.execution_options(isolation_level={level!r}))")
    for sending in "it.execute(text(off))", "it.connection().connection.executescript(off)":
        work = f"{sending}; it.commit(); it.execute(text('DROP TABLE up')); it.commit()"
        assert_refused(python, f"with sessions() as it: {work}")
    assert python(CHILDREN_AND_KEYS) == (1, 1)


ENVIRONMENT = """
from alembic import context

engine, set_up, options = context.config.attributes["given"]
with engine.connect() as connection:
    exec(set_up)
    context.configure(connection=connection, render_as_batch=True, **options)
    with context.begin_transaction():
        context.run_migrations()
"""
REVISION = """
from alembic import op

revision, down_revision = {revision!r}, {earlier!r}
off, on = "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"

def upgrade():
    {first}
    with op.batch_alter_table({revision!r}, recreate="always") as batch:
        batch.drop_column("note")
    {last}
"""
OFF_BEFOREHAND = "connection.connection.execute('PRAGMA foreign_keys = OFF')"
COLUMNS = "run(\"SELECT count(*) FROM pragma_table_info('up'), pragma_table_info('down')\")"


def upgrade(
    packages: str, name: str, set_up: str = "", first: str = "", last: str = "", **options: bool
) -> tuple[str, ...]:
    """Writes a project whose two revisions rebuild `up` and `down`. Gives lines that run it."""
    project = Path(packages, name.replace("[", "-").replace("]", ""))
    (project / "versions").mkdir(parents=True, exist_ok=True)
    (project / "env.py").write_text(ENVIRONMENT)
    for revision, earlier in ("up", None), ("down", "up"):
        text = REVISION.format(revision=revision, earlier=earlier, first=first, last=last)
        (project / f"versions/{revision}.py").write_text(text)
    return (
        "import alembic.command, alembic.config; sys.dont_write_bytecode = True",
        f"config = alembic.config.Config(attributes=dict(given=(engine, {set_up!r}, {options})))",
        f"config.set_main_option('script_location', {str(project)!r})",
        "alembic.command.upgrade(config, 'head')",
    )


@pytest.mark.parametrize(
    "how",
    [
        {"set_up": OFF_BEFOREHAND},
        {"set_up": OFF_BEFOREHAND, "transactional_ddl": True},
        {"set_up": OFF_BEFOREHAND, "first": "op.execute(off)"},
        {
            "first": "with op.get_context().autocommit_block(): op.execute(off)",
            "last": "with op.get_context().autocommit_block(): op.execute(on)",
        },
    ],
    ids=["beforehand", "as_one", "again", "in_blocks"],
)
def test_alembics_batch_migrations_keep_the_children(
    start: Start, packages: str, volume: str, how: dict[str, Any]
) -> None:
    python = start(*ENGINE, KEYS_ON, *FAMILY).run(*upgrade(packages, volume, **how))
    assert python(f"{CHILDREN_AND_KEYS}, {COLUMNS}") == (1, 1, 1)
    assert python.failure("run('INSERT INTO down VALUES (9)')")["error"] == "IntegrityError"
    later = start(*ENGINE, KEYS_ON)
    assert later("run('SELECT * FROM alembic_version')") == "down"
    assert later("run('DELETE FROM up')", CHILDREN_AND_KEYS) == (0, 1)


@pytest.mark.parametrize(
    "how",
    [
        {"first": "op.execute(off)", "last": "op.execute(on)"},
        {"set_up": "connection.exec_driver_sql('PRAGMA foreign_keys = OFF')"},
        {"set_up": OFF_BEFOREHAND, "last": "op.execute(on)"},
    ],
    ids=["pair", "begun", "late"],
)
def test_one_that_sets_the_keys_in_its_transaction_changes_nothing_and_can_be_corrected(
    start: Start, packages: str, volume: str, how: dict[str, Any]
) -> None:
    python = start(*ENGINE, KEYS_ON, *FAMILY)
    assert_refused(python, *upgrade(packages, volume, **how))
    assert python(f"{CHILDREN_AND_KEYS}, {COLUMNS}") == (1, 1, 4)
    python.run(*upgrade(packages, volume, OFF_BEFOREHAND))
    assert python(f"{CHILDREN_AND_KEYS}, {COLUMNS}") == (1, 1, 1)


def test_djangos_migrations_keep_the_children(start: Start) -> None:
    python = start(*DJANGO, "User.objects.create(username='a').groups.create(name='g')").run(
        "sql = connection.cursor().execute",
        "sql('CREATE TABLE down (id REFERENCES auth_user ON DELETE CASCADE)')",
        "sql('INSERT INTO down VALUES (1)')",
        # Most of these rebuild the table of users.
        "management.call_command('migrate', 'auth', '0002', verbosity=0)",
        "management.call_command('migrate', verbosity=0)",
    )
    found = "sql('SELECT count(*), (SELECT * FROM pragma_foreign_keys) FROM down').fetchone()"
    assert python(f"User.objects.get().groups.get().name, {found}") == ("g", (1, 1))


def test_djangos_closure_loads_a_fixture_but_refuses_the_programs_own_pragma(start: Start) -> None:
    fixture = '[{"model": "auth.group", "pk": 1, "fields": {"name": "g"}}]'
    python = start(*DJANGO, f"sys.stdin = io.StringIO({fixture!r})").run(
        "transact(lambda: management.call_command('loaddata', '-', format='json', verbosity=0))"
    )
    assert python("Group.objects.get().name") == "g"
    assert_refused(
        python, "transact(lambda: connection.cursor().execute('PRAGMA foreign_keys = OFF'))"
    )
