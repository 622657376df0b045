"""Seeded programs with failures and retries, for a sealed database and for a plain one.

Each gives all that it saw. They run inside an enclave.
"""

import asyncio
import random
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

Transact = Callable[[Any], Any]
TABLE = "CREATE TABLE t (k PRIMARY KEY, v CHECK (v != x'00'))"
ROWS = "SELECT * FROM t ORDER BY k"


def outcome(call: Callable[..., object], *arguments: object) -> object:
    try:
        return call(*arguments)
    except Exception as error:
        return type(error).__name__


def reused_rows(rng: random.Random) -> Iterator[dict[str, Any]]:
    """One dict and one buffer, filled in afresh for each row."""
    row: dict[str, Any] = {"v": bytearray(1)}
    pairs = [(rng.randrange(40), rng.randrange(12)) for _ in range(rng.randrange(1, 4))]
    return (row for row["k"], row["v"][0] in pairs)


def statements(seed: int) -> Iterator[tuple[str, tuple[Any, ...]]]:
    rng = random.Random(seed)
    insert, script = "INSERT INTO t VALUES (:k, :v)", "DELETE FROM t WHERE k % 5 = {}; {}"
    for _ in range(60):
        match rng.randrange(4):
            case 0:
                yield from (("execute", (insert, row)) for row in reused_rows(rng))
            case 1:
                yield "executemany", (insert, reused_rows(rng))
            case 2:
                second = rng.choice(["UPDATE t SET k = k + 1", "INSERT INTO t VALUES (1, 1)", "?"])
                yield "executescript", (script.format(rng.randrange(5), second),)
            case _:
                yield "execute", (ROWS,)


def on_sqlite3(db: Any, seed: int) -> list[object]:
    def whole(method: str, arguments: tuple[Any, ...]) -> object:
        with db:
            if method == "executescript":
                arguments = (f"BEGIN; {arguments[0]}",)
            return getattr(db, method)(*arguments).fetchall()

    db.execute(TABLE)
    return [outcome(whole, *statement) for statement in statements(seed)]


async def on_asyncio(db: Any, seed: int) -> list[object]:
    await db.execute(TABLE)
    calls = [getattr(db, method)(*arguments) for method, arguments in statements(seed)]
    ends = await asyncio.gather(*calls, return_exceptions=True)
    return [type(it).__name__ if isinstance(it, Exception) else it.fetchall() for it in ends]


def on_django(alias: str, transact: Transact, seed: int) -> list[object]:
    from django.contrib.auth.models import Group
    from django.db import IntegrityError, connections, transaction

    rng, groups = random.Random(seed), Group.objects.using(alias)
    seen: list[object] = []

    def step() -> None:
        transaction.on_commit(lambda: seen.append("hook"), alias)
        match rng.randrange(6):
            case 0:
                group.save(using=alias)
            case 1:
                insert = "INSERT INTO t VALUES (%(k)s, %(v)s)"
                connections[alias].cursor().executemany(insert, reused_rows(rng))
            case 2:
                with suppress(IntegrityError, KeyError), transaction.atomic(alias):
                    step(), step()
            case 3:
                groups.filter(name=rng.randrange(9)).delete()
            case 4:
                groups.get_or_create(name=rng.randrange(9))
            case _:
                raise KeyError

    def body() -> object:
        step(), step(), step()
        return list(groups.values_list()), connections[alias].cursor().execute(ROWS).fetchall()

    connections[alias].cursor().execute(TABLE)
    for _ in range(15):
        group = Group(name=rng.randrange(9))
        seen += [outcome(transact, body) for _ in range(3)]
    return seen


def on_sqlalchemy(engine: Any, transact: Transact, seed: int) -> list[object]:
    from sqlalchemy import CheckConstraint, Integer, exc, inspect, orm, select

    class Base(orm.DeclarativeBase):
        pass

    class Item(Base):
        __tablename__ = "t"
        k = orm.mapped_column(Integer, primary_key=True)
        v = orm.mapped_column(Integer, CheckConstraint("v != 0"))

    def step(session: Any) -> None:
        match rng.randrange(8):
            case 0 | 1:
                session.add(item)
            case 2:
                session.add(item)
                item.v = rng.randrange(4)
            case 3 | 4:
                session.flush()
            case 5:
                with suppress(exc.IntegrityError, KeyError), session.begin_nested():
                    session.add(Item(v=rng.randrange(3)))
            case 6:
                session.begin_nested()
            case _:
                raise KeyError

    def body(session: Any) -> object:
        for _ in range(5):
            step(session)
            session.flush()
        return [tuple(row) for row in session.execute(select(Item.k, Item.v))]

    rng = random.Random(seed)
    seen: list[object] = []
    Base.metadata.create_all(engine)
    for _ in range(15):
        item = Item(v=9)
        seen += [(outcome(transact, body), inspect(item).transient) for _ in range(3)]
    return seen
