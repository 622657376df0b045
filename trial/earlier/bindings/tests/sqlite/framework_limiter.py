"""An enclave that obeys the `guess` line of `callers/README.md` through a framework or `asyncio`.

The frameworks give each verdict from their commit hook, which must therefore follow the ack.
"""

import asyncio
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from importlib import import_module
from random import randrange
from typing import Any

import tallyguard

MOVE = "UPDATE accounts SET balance = balance + {} WHERE rowid = {}"
volume = tallyguard.Volume.open()


def say(line: str) -> None:
    os.write(1, f"{line}\n".encode())


def guess(execute: Callable[[str], Any]) -> str:
    """It reads before it writes, so only a whole transaction keeps the budget."""
    (spent,) = execute("SELECT last FROM spent").fetchone()
    if spent < budget:
        execute(f"INSERT OR IGNORE INTO attempts VALUES ({spent + 1})")
    for amount in (-7, 7):
        execute(MOVE.format(amount, randrange(1, 5)))
    (total,) = execute("SELECT sum(balance) FROM accounts").fetchone()
    return f"{spent + 1 if spent < budget else 0} {total}"


def report(caught: Exception) -> None:
    error = tallyguard.cause(caught) or caught
    if isinstance(error, tallyguard.Error):
        say(error.code)
        if error.fatal:
            os._exit(error.exit_code)
    elif "is locked" not in str(error):
        say(type(error).__name__)


def through_django(is_closure: bool) -> Callable[[], object]:
    database = {"ENGINE": "tallyguard.django", "NAME": "db", "OPTIONS": {"volume": volume}}
    import_module("django.conf").settings.configure(DATABASES={"default": database})
    db = import_module("django.db")
    transaction = import_module("django.db.transaction")

    def body() -> None:
        transaction.on_commit(partial(say, guess(db.connection.cursor().execute)))

    if is_closure:
        return partial(import_module("tallyguard.django").transact, body)
    return transaction.atomic(body)


def through_sqlalchemy(is_closure: bool) -> Callable[[], object]:
    sql, dialect = import_module("sqlalchemy"), import_module("tallyguard.sqlalchemy")
    options = {"connect_args": {"volume": volume}, "pool_size": 64}
    engine = sql.create_engine("sqlite+tallyguard:///db", **options)
    sessions = import_module("sqlalchemy.orm").sessionmaker(engine)
    sql.event.listen(sessions, "after_commit", lambda session: say(session.info["verdict"]))

    def body(session: Any) -> None:
        session.info["verdict"] = guess(lambda text: session.execute(sql.text(text)))

    def in_a_block() -> None:
        with sessions.begin() as session:
            body(session)

    return partial(dialect.transact, sessions, body) if is_closure else in_a_block


def repeat(call: Callable[[], object]) -> None:
    while True:
        try:
            call()
        except Exception as error:
            report(error)


async def through_asyncio() -> None:
    async def caller() -> None:
        while True:
            try:
                say(await db.transact(lambda tx: guess(tx.execute)))
            except Exception as error:
                report(error)

    db = await tallyguard.aio.Volume(volume).connect("db")
    await asyncio.gather(*(caller() for _ in range(callers)))


sys.path.insert(0, sys.argv[1])
volume.connect("db").executescript(sys.argv[2])
say(str(os.getpid()))
style, _, *numbers = input().split()
callers, _, budget, _ = map(int, numbers)
if style == "asyncio":
    asyncio.run(through_asyncio())
through = through_django if style.startswith("Django") else through_sqlalchemy
list(ThreadPoolExecutor(callers).map(repeat, [through(style.endswith("closure"))] * callers))
