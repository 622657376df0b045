"""SQLAlchemy and Django on one sealed database, as README.md describes."""

import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from importlib import import_module
from time import perf_counter_ns
from typing import Any

import tallyguard

Add = Callable[[int], object]
"""Adds one to the number under a key."""


def sqlalchemy_styles(volume: tallyguard.Volume) -> dict[str, Add]:
    sql, dialect = import_module("sqlalchemy"), import_module("tallyguard.sqlalchemy")
    url, options = "sqlite+tallyguard:///db", {"volume": volume}
    create = partial(sql.create_engine, url, connect_args=options, pool_size=64)
    usual, autocommit = create(), create(isolation_level="AUTOCOMMIT")
    update = sql.text("UPDATE items SET n = n + 1 WHERE k = :k")

    def add(engine: Any, key: int) -> None:
        with engine.begin() as db:
            db.execute(update, {"k": key})

    def in_a_closure(key: int) -> None:
        dialect.transact(usual, lambda session: session.execute(update, {"k": key}))

    return {
        "SQLAlchemy": partial(add, usual),
        "SQLAlchemy-autocommit": partial(add, autocommit),
        "SQLAlchemy-closure": in_a_closure,
    }


def django_styles(volume: tallyguard.Volume) -> dict[str, Add]:
    database = {"ENGINE": "tallyguard.django", "NAME": "db", "OPTIONS": {"volume": volume}}
    import_module("django.conf").settings.configure(DATABASES={"default": database})
    import_module("django").setup()
    models, transaction = import_module("django.db.models"), import_module("django.db.transaction")
    meta = type("Meta", (), {"app_label": "bench", "db_table": "items"})
    fields = {"k": models.IntegerField(primary_key=True), "n": models.IntegerField()}
    item: Any = type("Item", (models.Model,), {"__module__": __name__, "Meta": meta, **fields})

    def add(key: int) -> None:
        item.objects.filter(k=key).update(n=models.F("n") + 1)

    transact = import_module("tallyguard.django").transact
    return {
        "Django": add,
        "Django-atomic": transaction.atomic(add),
        "Django-closure": lambda key: transact(partial(add, key)),
    }


def repeat(add: Add, until: int, keys: int, caller: int) -> list[int]:
    times = []
    while (started := perf_counter_ns()) < until:
        add((started + caller) * 48271 % keys)
        times.append(perf_counter_ns() - started)
    return times


def main() -> None:
    sys.path.insert(0, sys.argv[1])
    volume = tallyguard.Volume.open()
    db = volume.connect("db")
    db.executescript(sys.argv[2])
    styles = sqlalchemy_styles(volume) | django_styles(volume)
    print(os.getpid(), flush=True)
    # The threads stay, since Django keeps a connection for each.
    with ThreadPoolExecutor(64) as pool:
        for line in sys.stdin:
            style, _, callers, ms, keys, _ = line.split()
            work = partial(repeat, styles[style], perf_counter_ns() + int(ms) * 10**6, int(keys))
            times = [time for each in pool.map(work, range(int(callers))) for time in each]
            print(*db.execute("SELECT sum(n) FROM items").fetchone(), *times, flush=True)


main()
