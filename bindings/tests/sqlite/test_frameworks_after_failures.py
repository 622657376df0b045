"""What a framework's connection is like after one of the framework's own statements has failed."""

import pytest
from evaluated import Python
from harness import Mesh
from test_failures import PAUSE, fail_after_pause
from test_frameworks import DJANGO, ENGINE, OTHER, Start, packages, start

__all__ = ["packages", "start"]

MIGRATION = (
    "def migrate(before=int, after=int):",
    "    with connection.schema_editor() as editor:",
    "        before(); editor.execute('CREATE TABLE IF NOT EXISTS t (v)'); after()",
)
LOCKED = (OTHER, "connection.cursor().execute('PRAGMA busy_timeout = 0')")


def assert_saves_and_checks(python: Python) -> None:
    python.run("Group.objects.create(name='a')", OTHER)
    assert python("other.execute('SELECT name FROM auth_group').fetchall()") == [("a",)]
    orphan = python.failure("User.groups.through.objects.create(user_id=9, group_id=9)")
    assert orphan["error"] == "IntegrityError"


@pytest.mark.parametrize(
    ("call", "flags"),
    [
        ("pause(); migrate()", (True, False)),
        ("migrate(before=pause)", (False, True)),
        ("migrate(after=pause)", (False, True)),
        ("pause(); connection.constraint_checks_disabled().__enter__()", (True, False)),
    ],
    ids=["start", "statement", "end", "by_hand"],
)
def test_django_is_as_before_once_an_outage_has_failed_a_migration(
    mesh: Mesh, start: Start, call: str, flags: tuple[bool, bool]
) -> None:
    start(*DJANGO).guest.finish()
    python = start(*DJANGO, PAUSE, *MIGRATION, timeout=3)
    assert fail_after_pause(mesh, python, call) == flags
    assert_saves_and_checks(python)


def test_a_migration_and_its_record_are_one_commit(start: Start) -> None:
    python = start(*DJANGO, "management.call_command('migrate', 'sessions', 'zero', verbosity=0)")
    python.run("commit = connection.commit", "connection.commit = lambda: (commit(), 1 / 0)")
    failure = python.failure("management.call_command('migrate', verbosity=0)")
    assert failure["error"] == "ZeroDivisionError"
    assert "django_session" in start(*DJANGO)("connection.introspection.table_names()")


def test_a_migration_sees_its_deferred_statements(start: Start) -> None:
    python = start(*DJANGO, "from django.db import migrations, models", "seen = []").run(
        "migration = migrations.Migration('first', 'app')",
        "migration.operations = [",
        "    migrations.CreateModel('Tag', [('name', models.SlugField())]),",
        "    migrations.RunPython(lambda _, editor: seen.append(bool(editor.deferred_sql))),",
        "]",
        "with connection.schema_editor() as editor:",
        "    migration.apply(migrations.state.ProjectState(), editor)",
        "indexes = connection.cursor().execute('PRAGMA index_list(app_tag)').fetchall()",
    )
    assert python("seen, len(indexes)") == ([True], 1)


def test_so_it_is_once_a_lock_has_failed_one(start: Start) -> None:
    python = start(*DJANGO, *MIGRATION, *LOCKED, "other.execute('BEGIN IMMEDIATE')")
    assert python.failure("migrate()")["error"] == "OperationalError"
    assert_saves_and_checks(python.run("other.execute('ROLLBACK'); migrate()"))


def test_django_takes_no_lock_for_a_lack_of_json(start: Start) -> None:
    python = start(*DJANGO, *LOCKED, "other.execute('BEGIN IMMEDIATE')")
    assert python("connection.features_class(connection).supports_json_field") is True


def test_sqlalchemy_changes_a_connections_isolation_without_the_mesh(
    mesh: Mesh, start: Start
) -> None:
    python = start(*ENGINE, PAUSE, "run('CREATE TABLE t (v)')", timeout=3).run(
        "lone = create_engine(engine.url, isolation_level='AUTOCOMMIT', **options)",
        "def look():",
        "    with lone.execution_options(isolation_level='SERIALIZABLE').begin() as db:",
        "        db.execute(text('SELECT * FROM t'))",
        "look()",
    )
    flags = fail_after_pause(mesh, python, "pause(); look()")
    python.run("with lone.connect() as db: db.execute(text('INSERT INTO t VALUES (1)'))")
    assert (python("run('SELECT count(*) FROM t')"), flags) == (1, (True, False))
