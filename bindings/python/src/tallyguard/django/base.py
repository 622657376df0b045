"""The backend that Django loads for the `ENGINE` "tallyguard.django"."""

# Django has no types.
# mypy: disable-error-code="import-untyped, misc, untyped-decorator"

import sqlite3
from collections.abc import Callable, Iterable, Mapping
from contextvars import ContextVar
from itertools import chain, islice
from typing import Any, Self, TypeVar

from django.core.exceptions import ImproperlyConfigured
from django.db import DatabaseError, NotSupportedError, transaction
from django.db.backends.sqlite3 import base, client, creation, features, operations
from django.db.backends.sqlite3._functions import register as register_functions
from django.db.backends.utils import debug_transaction
from django.utils.asyncio import async_unsafe

from .. import sql
from .._errors import after_a_write
from .._transaction import refuse_coroutine
from .schema import DatabaseSchemaEditor

Result = TypeVar("Result")

_closures: ContextVar[tuple[tuple["DatabaseWrapper", sql.Connection], ...]] = ContextVar(
    "tallyguard.django", default=()
)
"""Greenlets may share a thread's wrapper, but each has a context of its own."""


class Cursor(sql.Cursor):
    """Takes Django's placeholders."""

    convert_query = base.SQLiteCursorWrapper.convert_query

    def execute(self, query: str, params: Any = None, /) -> Self:
        if params is None:
            return super().execute(query)
        return super().execute(self._converted(query, params), params)

    def executemany(self, query: str, rows: Iterable[Any], /) -> Self:
        # A generator may fill in one row again and again, so none is read before its turn.
        first = list(islice(rest := iter(rows), 1))
        converted = self._converted(query, first[0] if first else ())
        return super().executemany(converted, chain(first, rest))

    def _converted(self, query: str, params: object) -> str:
        names = list(params) if isinstance(params, Mapping) else None
        converted: str = self.convert_query(query, param_names=names)
        return converted


def _quote(value: Any) -> str:
    value = sqlite3.adapt(value, sqlite3.PrepareProtocol, value)
    if value is None:
        return "NULL"
    if isinstance(value, int | float):
        return repr(value + 0)
    if isinstance(value, bytes | bytearray | memoryview):
        return f"X'{value.hex().upper()}'"
    text = str.__str__(value) if isinstance(value, str) else str(value)
    return "'" + text.replace("'", "''") + "'"


class DatabaseOperations(operations.DatabaseOperations):
    def _quote_params_for_last_executed_query(self, params: Iterable[Any]) -> tuple[str, ...]:
        """Django would run a query for its debug log, whose failure would hide the statement's."""
        return tuple(map(_quote, params))


class DatabaseFeatures(features.DatabaseFeatures):
    can_clone_databases = False
    # As in Django 5. Django 6 would ask the connection, which refuses while a closure has it.
    max_query_params = 999
    # Django would try a query, and remember any failure as a "no".
    supports_json_field = True


class DatabaseCreation(creation.DatabaseCreation):
    """A test's database is in the volume too. Django's own methods would look for a file."""

    def _get_test_db_name(self) -> str:
        settings = self.connection.settings_dict
        name: str = settings["TEST"]["NAME"] or f"test_{settings['NAME']}"
        return name

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        if not keepdb:
            self._destroy_test_db(self._get_test_db_name(), verbosity)
        return self._get_test_db_name()

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        self.connection.settings_dict["OPTIONS"]["volume"].delete_database(test_database_name)


class DatabaseClient(client.DatabaseClient):
    def runshell(self, parameters: object) -> None:
        raise NotSupportedError("the sqlite3 shell cannot open a sealed database")


class DatabaseWrapper(base.DatabaseWrapper):
    Database = sql
    SchemaEditorClass = DatabaseSchemaEditor
    client_class = DatabaseClient
    creation_class = DatabaseCreation
    features_class = DatabaseFeatures
    ops_class = DatabaseOperations
    run_on_commit: list[object]
    _has_begun_block = False

    def get_connection_params(self) -> dict[str, Any]:
        params: dict[str, Any] = super().get_connection_params()
        if "volume" not in params:
            raise ImproperlyConfigured(f"DATABASES[{self.alias!r}]['OPTIONS'] needs 'volume'")
        if "autocommit" in params:
            # With either value, Django would report commits that the driver has not made.
            raise ImproperlyConfigured(
                f"DATABASES[{self.alias!r}]['OPTIONS'] takes no 'autocommit'"
            )
        if str(params["database"]).startswith("file:"):
            raise ImproperlyConfigured(f"DATABASES[{self.alias!r}]['NAME'] can be no URI")
        del params["uri"]
        return params

    @async_unsafe
    def get_new_connection(self, params: dict[str, Any]) -> sql.Connection:
        db = sql.connect(**params)
        register_functions(db)
        db.executescript(";\n".join(["PRAGMA foreign_keys = ON", *self.init_commands]))
        return db

    def is_in_memory_db(self) -> bool:
        return False

    def disable_constraint_checking(self) -> bool:
        # Django counts on SQLite to ignore the pragma in a transaction, and a closure refuses it.
        if tx := self._tx():
            with self.wrap_database_errors:
                return not tx.execute("PRAGMA foreign_keys").fetchone()[0]
        try:
            return bool(super().disable_constraint_checking())
        except BaseException:
            self.enable_constraint_checking()
            raise

    def enable_constraint_checking(self) -> None:
        if self._tx():
            return
        try:
            super().enable_constraint_checking()
        except DatabaseError:
            # It would hide how the work before it ended. The next connection has the keys on,
            # and within a transaction they were never off.
            if self.connection and not self.in_atomic_block and self.autocommit:
                self.close()

    def create_cursor(self, name: str | None = None) -> Cursor:
        return Cursor(self._tx() or self.connection)

    @property
    def needs_rollback(self) -> bool:
        """Django would roll back in silence. The commit of a failed transaction raises."""
        return self._needs_rollback and not (self.connection and self.connection._has_failed)

    @needs_rollback.setter
    def needs_rollback(self, value: bool) -> None:
        self._needs_rollback = value

    def transact(self, body: Callable[[], Result]) -> Result:
        self.validate_thread_sharing()
        if self.in_atomic_block or not self.get_autocommit():
            raise transaction.TransactionManagementError("transact cannot run inside a transaction")
        hooks: list[object] = []

        def run(tx: sql.Connection) -> Result:
            token = _closures.set((*_closures.get(), (self, tx)))
            try:
                with transaction.atomic(self.alias):
                    refuse_coroutine(result := body())
                    if self.needs_rollback:
                        raise transaction.TransactionManagementError(
                            "the body has marked its transaction for rollback, so nothing is saved"
                        )
                    hooks[:], self.run_on_commit = self.run_on_commit, hooks[:]
                return result
            finally:
                _closures.reset(token)

        # It is outermost, since Django swallows the failure of a rollback.
        with self.wrap_database_errors:
            result: Result = self.connection.transact(run)
        self.run_on_commit = hooks
        self.run_and_clear_commit_hooks()
        return result

    def run_and_clear_commit_hooks(self) -> None:
        with after_a_write():
            super().run_and_clear_commit_hooks()

    def _tx(self) -> sql.Connection | None:
        # A task that the body has made keeps a copy of its context.
        for wrapper, tx in _closures.get():
            if wrapper is self and tx._is_running:
                return tx
        return None

    def _start_transaction_under_autocommit(self) -> None:
        if self._tx():
            return
        self._has_begun_block = True
        if self.transaction_mode:
            super()._start_transaction_under_autocommit()
        else:
            with debug_transaction(self, "BEGIN"), self.wrap_database_errors:
                self.connection.begin()

    def _commit(self) -> None:
        if not self._tx():
            super()._commit()

    def _rollback(self) -> None:
        if not self._tx():
            super()._rollback()

    def _set_autocommit(self, autocommit: bool) -> None:
        if self._tx():
            return
        # If a signal has cut into the end of an `atomic` block, Django's method would commit it.
        if self._has_begun_block:
            with self.wrap_database_errors:
                self.connection.rollback()
            self._has_begun_block = False
        super()._set_autocommit(autocommit)
