"""Django on a sealed database.

DATABASES = {
    "default": {"ENGINE": "tallyguard.django", "NAME": "site", "OPTIONS": {"volume": volume}}
}
"""

from collections.abc import Callable
from typing import TypeVar

from django.db import DEFAULT_DB_ALIAS, connections  # type: ignore[import-untyped]

__all__ = ["transact"]

Result = TypeVar("Result")


def transact(body: Callable[[], Result], using: str = DEFAULT_DB_ALIAS) -> Result:
    """Calls `body` as one `atomic` block, whose statements do not wait for the mesh.

    It returns only if the block has committed, and `on_commit` hooks run after the ack. The body
    must let nothing out except by returning, as for `tallyguard.transact`.
    """
    connection = connections[using]
    if not hasattr(connection, "transact"):
        raise TypeError(f"the ENGINE of the database {using!r} is not 'tallyguard.django'")
    result: Result = connection.transact(body)
    return result
