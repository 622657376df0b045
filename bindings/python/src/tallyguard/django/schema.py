"""Migrations, in which any statement can fail."""

# Django has no types.
# mypy: disable-error-code="import-untyped, misc"

from contextlib import ExitStack
from typing import Any, Self

from django.db.backends.sqlite3 import schema


class _Unnoticed(list[object]):
    """Django records a migration within its transaction only if it sees no deferred statement."""

    def __bool__(self) -> bool:
        return False


class DatabaseSchemaEditor(schema.DatabaseSchemaEditor):
    """After a failure, Django's can stay in its transaction, or leave foreign keys off."""

    @property
    def deferred_sql(self) -> list[object]:
        return self._deferred

    @deferred_sql.setter
    def deferred_sql(self, statements: list[object]) -> None:
        self._deferred = _Unnoticed(statements) if self.atomic_migration else statements

    def __enter__(self) -> Self:
        with ExitStack() as ending:
            ending.callback(self.connection.enable_constraint_checking)
            super().__enter__()
            if self.atomic_migration:
                ending.push(self.atomic)
            self._ending = ending.pop_all()
        return self

    def __exit__(self, *failure: Any) -> None:
        if failure[0]:
            self._ending.__exit__(*failure)
            return
        with self._ending:
            self.connection.check_constraints()
            for statement in self.deferred_sql:
                self.execute(statement, None)
