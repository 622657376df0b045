"""The drivers give and save what `sqlite3` and the frameworks' own backends do."""

from pathlib import Path

import pytest
from evaluated import Python
from test_frameworks import DJANGO, ENGINE, Start, packages, start  # noqa: F401

# ruff: noqa: F811
PROGRAMS = Path(__file__).with_name("same_programs.py").read_text()
pytestmark = pytest.mark.parametrize("seed", range(3))


def assert_alike(start: Start, python: Python, sealed: str, plain: str, plain_rows: str) -> None:
    seen = python(plain)
    assert python(sealed) == seen
    assert "IntegrityError" in str(seen)
    rows = python(f"list(map(tuple, {plain_rows}))")
    assert rows
    assert start(PROGRAMS)("v.connect('site').execute(ROWS).fetchall()") == rows


def test_asyncio(start: Start, seed: int) -> None:
    python = start(PROGRAMS, "from tallyguard import aio", "plain = sqlite3.connect(':memory:')")
    sealed = f"asyncio.run(on_asyncio(asyncio.run(aio.Volume(v).connect('site')), {seed}))"
    assert_alike(start, python, sealed, f"on_sqlite3(plain, {seed})", "plain.execute(ROWS)")


def test_django(start: Start, seed: int) -> None:
    both = (
        "'default': database, 'plain': dict(ENGINE='django.db.backends.sqlite3', NAME=':memory:')"
    )
    python = start(PROGRAMS, *(line.replace("'default': database", both) for line in DJANGO))
    python.run("management.call_command('migrate', database='plain', stdout=io.StringIO())")
    plain = f"on_django('plain', lambda body: transaction.atomic('plain')(body)(), {seed})"
    rows = "django.db.connections['plain'].cursor().execute(ROWS)"
    assert_alike(start, python, f"on_django('default', transact, {seed})", plain, rows)


def test_sqlalchemy(start: Start, seed: int) -> None:
    python = start(PROGRAMS, *ENGINE).run(
        "plain = create_engine('sqlite://', connect_args={'isolation_level': None})",
        "event.listen(plain, 'begin', lambda db: db.exec_driver_sql('BEGIN'))",
        "def in_plain(body):",
        "    with sessionmaker(plain, expire_on_commit=False).begin() as it:",
        "        try: return body(it)",
        # The block's own rollback would miss the objects of a savepoint that is still open.
        "        except Exception: it.rollback(); raise",
    )
    sealed = f"on_sqlalchemy(engine, lambda body: alchemy.transact(engine, body), {seed})"
    rows = "plain.connect().execute(text(ROWS))"
    assert_alike(start, python, sealed, f"on_sqlalchemy(plain, in_plain, {seed})", rows)
