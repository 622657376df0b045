"""`PRAGMA foreign_keys` in SQLAlchemy's transactions, beside its own driver."""

from itertools import pairwise, product
from typing import NamedTuple

import pytest
from test_frameworks import ENGINE, Start, packages, start

__all__ = ["packages", "start"]

OFF, ON = "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"
WRITE, COMMIT, ROLLBACK = "UPDATE keys SET user = 1", "commit", "rollback"
PLAYER = (
    "from sqlalchemy.exc import ProgrammingError",
    "plain = create_engine('sqlite://')",
    "for it in engine, plain: it.raw_connection().executescript('''BEGIN;",
    "    CREATE TABLE users (id PRIMARY KEY); INSERT INTO users VALUES (1);",
    "    CREATE TABLE keys (user REFERENCES users ON DELETE CASCADE);",
    "    INSERT INTO keys VALUES (1); COMMIT''')",
    "def outcome(db, sql):",
    "    with db.begin_nested() as trial:",
    "        try: db.exec_driver_sql(sql)",
    "        except ProgrammingError as error: return 'foreign_keys' in str(error) and 'refused'",
    "        left = db.scalar(text('SELECT count(*) FROM keys')); trial.rollback()",
    "    return 'keeps' if left else 'cascades'",
    "def play(engine, first, steps):",
    "    with engine.connect() as db:",
    "        db.connection.execute(first)",
    "        for it in steps: getattr(db, it)() if it.islower() else db.exec_driver_sql(it)",
    "        is_on = db.scalar(text('PRAGMA foreign_keys'))",
    "        return is_on, outcome(db, 'DELETE FROM users'), outcome(db, 'DROP TABLE users')",
)


class After(NamedTuple):
    """The setting, and what becomes of a child's row if its parent goes."""

    is_on: int
    delete: str
    drop: str


ENFORCED, IGNORED = After(1, "cascades", "cascades"), After(0, "keeps", "keeps")
NO_DROP, NO_CASCADE = After(1, "cascades", "refused"), After(1, "refused", "refused")


def test_a_migration_leaves_no_pooled_connection_without_its_keys(start: Start) -> None:
    python = start(*ENGINE, *PLAYER)
    for steps, after in [
        ([WRITE, OFF, ROLLBACK], NO_DROP),
        ([WRITE, OFF, COMMIT], NO_DROP),
        ([OFF, WRITE, ROLLBACK], NO_CASCADE),
        ([OFF, WRITE, ROLLBACK, ON], ENFORCED),
        ([OFF, WRITE, ROLLBACK, OFF], IGNORED),
        ([OFF, WRITE, ON, COMMIT], NO_DROP),
        ([OFF, WRITE, ON, COMMIT, WRITE, OFF, COMMIT], IGNORED),
        ([OFF, COMMIT, OFF, WRITE, ROLLBACK], IGNORED),
        ([OFF, COMMIT, WRITE, ON, COMMIT], NO_DROP),
        ([OFF, WRITE, COMMIT, ON, ROLLBACK], ENFORCED),
    ]:
        assert python(f"play(engine, {ON!r}, {steps})") == after, steps


def test_under_autocommit_false_the_keys_are_off_for_one_transaction(start: Start) -> None:
    option = "engine = create_engine(engine.url, connect_args={'volume': v, 'autocommit': False})"
    python = start(*ENGINE, option, *PLAYER)
    for first, steps, after in [
        (ON, [OFF], IGNORED),
        (ON, [OFF, COMMIT], NO_DROP),
        (ON, [OFF, WRITE, ON], ENFORCED),
        (OFF, [ON], IGNORED),
    ]:
        assert python(f"play(engine, {first!r}, {steps})") == after, steps


@pytest.mark.parametrize("first", [ON, OFF], ids=["on", "off"])
def test_no_short_program_gets_a_cascade_or_an_orphan_unasked(start: Start, first: str) -> None:
    python = start(*ENGINE, *PLAYER)
    for steps in product([OFF, ON, WRITE, COMMIT, ROLLBACK], repeat=4):
        if any(step == then for step, then in pairwise(steps)):
            continue
        both = python(f"[play(it, {first!r}, {steps}) for it in (engine, plain)]")
        ours, theirs = map(After._make, both)
        if OFF not in steps or ON not in (first, *steps):
            assert ours == theirs, steps
            continue
        asked = [it for it in steps if it in (OFF, ON)][-1]
        is_within_off = [it for it in steps if it != WRITE][-1] == OFF
        allowed = {
            ENFORCED: theirs.is_on and asked == ON,
            NO_DROP: theirs.is_on != (asked == ON),
            NO_CASCADE: not theirs.is_on and asked == OFF and ROLLBACK in steps,
            IGNORED: not theirs.is_on and (first == OFF or (asked == OFF and COMMIT in steps)),
        }
        assert ours == IGNORED if is_within_off else allowed[ours], (steps, ours)
