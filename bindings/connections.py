"""The programs of `callers/` that use SQLite, and the database that they work on."""

import importlib
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import CHECKOUT, Program, build_c, build_python

SOURCE = CHECKOUT / "bindings/callers/many_connections"
STYLES = ("statement", "closure", "begin", "stage")
FRAMEWORK_STYLES = (
    *("SQLAlchemy", "SQLAlchemy-autocommit", "SQLAlchemy-closure"),
    *("Django", "Django-atomic", "Django-closure"),
)
SET_UP = """
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS items (k INTEGER PRIMARY KEY, n, filling);
    WITH RECURSIVE keys (k) AS (SELECT 0 UNION ALL SELECT k + 1 FROM keys LIMIT {keys})
        INSERT OR IGNORE INTO items SELECT k, 0, randomblob({size}) FROM keys;
    CREATE TABLE IF NOT EXISTS accounts AS SELECT 0 AS balance FROM (VALUES (1), (2), (3), (4));
    CREATE TABLE IF NOT EXISTS attempts (number INTEGER PRIMARY KEY);
    CREATE VIEW IF NOT EXISTS spent AS SELECT ifnull(max(number), 0) AS last FROM attempts;
    CREATE TRIGGER IF NOT EXISTS transfer AFTER INSERT ON attempts BEGIN
        UPDATE accounts SET balance = balance - 3 WHERE rowid = 1 + new.number % 4;
        UPDATE accounts SET balance = balance + 3 WHERE rowid = 1 + new.number / 4 % 4;
    END;
    COMMIT
"""


def build(folder: Path, examples: Path) -> dict[str, Program]:
    """By language. Each still needs its last argument, from `set_up`."""
    warnings = ("-Wall", "-Wextra", "-Werror")
    return {
        "Rust": [examples / "many_connections", "--"],
        "C": [build_c(SOURCE.with_suffix(".c"), folder / "many_connections", *warnings), "--"],
        "Python": build_python(SOURCE.with_suffix(".py"), folder / "many_connections.pyz"),
    }


def set_up(program: Program, keys: int = 1, size: int = 0) -> Program:
    return [*program, " ".join(SET_UP.format(keys=keys, size=size).split())]


@contextmanager
def framework_packages() -> Iterator[str]:
    """A copy of Django, SQLAlchemy and Alembic that an enclave may read."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        for name in (
            "alembic",
            "asgiref",
            "django",
            "mako",
            "markupsafe",
            "sqlalchemy",
            "sqlparse",
        ):
            (source,) = importlib.import_module(name).__path__
            shutil.copytree(source, Path(folder, name), ignore=shutil.ignore_patterns("*.po"))
        shutil.copy(importlib.import_module("typing_extensions").__file__ or "", folder)
        yield folder
