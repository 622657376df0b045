"""Seeded users of a pool, who take each step on a sealed database and on `sqlite3`.

A step must give the same on both, or be refused and change nothing. They run inside an enclave.
"""

import random
import sqlite3
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, NamedTuple

from sqlalchemy import QueuePool, create_engine, event, text
from sqlalchemy.exc import DBAPIError
from sqlalchemy.orm import Session
from tallyguard.sqlalchemy import transact

SCHEMA = """BEGIN; DROP TABLE IF EXISTS down; DROP TABLE IF EXISTS up; PRAGMA user_version = 0;
    CREATE TABLE up (id PRIMARY KEY CHECK (id < 9));
    CREATE TABLE down (id REFERENCES up ON DELETE CASCADE);
    INSERT INTO up VALUES (1), (2), (3); INSERT INTO down VALUES (1), (2), (3); COMMIT"""
FLAGS = ["ignore_check_constraints", "query_only", "recursive_triggers", "legacy_alter_table"]
NUMBERS = ["busy_timeout", "analysis_limit", "secure_delete", "cache_size"]
WORK = [
    *("DELETE FROM up WHERE id = #", "REPLACE INTO up VALUES (#)", "REPLACE INTO up VALUES (9)"),
    *("INSERT INTO down VALUES (#)", "SELECT id FROM down", "SELECT 'a' LIKE 'A'"),
    *("PRAGMA foreign_keys", "PRAGMA foreign_key_check(down)", "PRAGMA table_info(down)"),
    *("PRAGMA case_sensitive_like = 1", "PRAGMA foreign_keys = 0; DELETE FROM up WHERE id = #"),
]
# `sqlite3` commits these by themselves, unless it is told to begin whole transactions.
WHOLE_WORK = [
    *("PRAGMA user_version = #", "DROP TABLE up", "CREATE TABLE up (id PRIMARY KEY)"),
    *("PRAGMA defer_foreign_keys = 1", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s"),
]
STATE = [
    *(f"PRAGMA {name}" for name in ["foreign_keys", "defer_foreign_keys", *FLAGS, *NUMBERS]),
    *("SELECT 'a' LIKE 'A'", "PRAGMA user_version", "SELECT * FROM up", "SELECT * FROM down"),
]
ROUTES = ["sql", "sql", "raw", "script"]
ENDS = ["commit", "commit", "rollback", "raw commit", "raw rollback"]
USERS = ["connection", "lone connection", "session", "lone session", "bound session", "closure"]


class Step(NamedTuple):
    route: str
    sql: str = ""
    setting: str = ""
    value: int = 0


def random_step(rng: random.Random, user: str, is_whole: bool) -> Step:
    route = "sql" if user == "closure" else rng.choice(ROUTES)
    match rng.randrange(5):
        case 0 if user != "closure":
            return Step(rng.choice(ENDS))
        case 1 | 2:
            name = rng.choice(["foreign_keys"] * 8 + FLAGS + NUMBERS)
            form = rng.choice(["PRAGMA {} = {}", "/**/ pragma main.[{}] ('{}')"])
            return Step(route, form.format(name, value := rng.randrange(2)), name, value)
    sql = rng.choice(WORK + WHOLE_WORK * is_whole).replace("#", str(rng.randrange(5)))
    return Step(route, sql) if ";" not in sql or route == "script" else Step(route, "SELECT 1")


def driver_of(handle: Any) -> Any:
    return (handle.connection() if isinstance(handle, Session) else handle).connection


def take(handle: Any, step: Step) -> object:
    try:
        match step.route.split():
            case ["sql"]:
                result = handle.execute(text(step.sql))
                return sorted(map(tuple, result)) if getattr(result, "returns_rows", 1) else []
            case ["raw"]:
                return sorted(driver_of(handle).execute(step.sql))
            case ["script"]:
                driver_of(handle).executescript(step.sql)
            case ["raw", end]:
                getattr(driver_of(handle), end)()
            case [end]:
                getattr(handle, end)()
        return None
    except (DBAPIError, sqlite3.Error) as error:
        if step.route == "commit":
            handle.rollback()
            driver_of(handle).rollback()
        return "refused" if "cannot be changed" in str(error) else type(error).__name__


@contextmanager
def used(engine: Any, user: str) -> Iterator[Any]:
    if user.startswith("lone"):
        engine = engine.execution_options(isolation_level="AUTOCOMMIT")
    with ExitStack() as stack:
        if user.endswith("connection") or user == "bound session":
            engine = stack.enter_context(engine.connect())
        yield engine if user.endswith("connection") else stack.enter_context(Session(engine))


def play(ours: Any, theirs: Any, user: str, steps: list[Step], seen: Counter[str]) -> None:
    reading = "sql" if user == "closure" else "raw"
    for step in steps:
        is_free = user in USERS[:2] and not driver_of(ours).in_transaction
        is_free &= step.route != "sql" or user == "lone connection"
        result = take(ours, step)
        if result == "refused":
            assert not is_free, step
            seen["refused"] += 1
            # All that is left of it is its begin, or a script's commit.
            take(theirs, Step(step.route, "PRAGMA no_such_pragma"))
            continue
        assert result == take(theirs, step), (step, result)
        if step.setting:
            reads = [take(it, Step(reading, f"PRAGMA {step.setting}")) for it in (ours, theirs)]
            assert reads == [[(step.value,)]] * 2, (step, reads)
            seen["obeyed"] += 1


def state(engine: Any) -> list[object]:
    """What the pool's next user finds."""
    with engine.connect() as db:
        return [take(db, Step("sql", sql)) for sql in STATE]


def engines(volume: Any, keys: int, is_whole: bool) -> tuple[Any, Any]:
    def plain() -> sqlite3.Connection:
        return sqlite3.connect("file:plain?mode=memory&cache=shared", uri=True)

    def begin(db: Any) -> None:
        if db.isolation_level is not None and not db.in_transaction:
            db.execute("BEGIN")

    ours = create_engine("sqlite+tallyguard:///site", connect_args={"volume": volume}, pool_size=1)
    theirs = create_engine("sqlite://", creator=plain, poolclass=QueuePool, pool_size=1)
    if is_whole:
        theirs.dialect.do_begin = begin
    set_up = f"PRAGMA foreign_keys = {keys}; PRAGMA secure_delete = 1; PRAGMA cache_size = 99"
    for engine in ours, theirs:
        event.listen(engine, "connect", lambda db, _: db.executescript(set_up))
    return ours, theirs


def compare(volume: Any, user: str, keys: int, is_whole: bool, rounds: int) -> dict[str, int]:
    """Gives how many pragmas were obeyed, and how many refused."""
    rng, seen = random.Random(f"{user} {keys} {is_whole}"), Counter[str]()
    ours, theirs = engines(volume, keys, is_whole)
    owners = (
        volume.connect("site"),
        sqlite3.connect("file:plain?mode=memory&cache=shared", uri=True),
    )
    for _ in range(rounds):
        for db in owners:
            db.executescript(SCHEMA)
        steps = [random_step(rng, user, is_whole) for _ in range(rng.randrange(1, 12))]
        try:
            one_user(ours, theirs, user, lambda *both: play(*both, user, steps, seen))  # noqa: B023
            # On `sqlite3`, only a new connection is rid of the last user's settings.
            theirs.dispose()
            assert (found := state(ours)) == (wanted := state(theirs)), (found, wanted)
        except AssertionError as error:
            raise AssertionError(f"{error} in {[step[:2] for step in steps]}") from None
    return dict(seen)


def one_user(ours: Any, theirs: Any, user: str, work: Callable[[Any, Any], None]) -> None:
    with used(theirs, user) as plain:
        if user == "closure":
            with suppress(DBAPIError):
                transact(ours, lambda sealed: work(sealed, plain))
            take(plain, Step("commit"))
        else:
            with used(ours, user) as sealed:
                work(sealed, plain)
