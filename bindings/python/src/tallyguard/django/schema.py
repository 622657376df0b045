"""Migrations, in which any statement can fail."""

# Django has no types.
# mypy: disable-error-code="import-untyped, misc"

from collections.abc import Callable
from contextlib import ExitStack
from functools import wraps
from typing import Any, Self

from django.db.backends.sqlite3 import schema
from django.db.migrations import Migration


class DatabaseSchemaEditor(schema.DatabaseSchemaEditor):
    """After a failure, Django's can stay in its transaction, or leave foreign keys off."""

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
            self.run_deferred()

    def run_deferred(self) -> None:
        while self.deferred_sql:
            self.execute(self.deferred_sql.pop(0), None)


def _leaving_nothing_deferred(apply: Callable[..., Any]) -> Callable[..., Any]:
    """Django records a migration within its transaction only if no deferred statement is left."""

    @wraps(apply)
    def whole(self: Any, project_state: Any, schema_editor: Any, *rest: Any, **options: Any) -> Any:
        state = apply(self, project_state, schema_editor, *rest, **options)
        if isinstance(schema_editor, DatabaseSchemaEditor) and schema_editor.atomic_migration:
            schema_editor.run_deferred()
        return state

    return whole


Migration.apply = _leaving_nothing_deferred(Migration.apply)
