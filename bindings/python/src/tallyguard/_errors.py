"""Errors, grouped by what the caller should do next."""

from collections.abc import Iterator
from contextlib import contextmanager
from copy import copy
from typing import NoReturn


class Error(Exception):
    """Why a call failed. Unless `in_doubt` is set, the call changed nothing and never will."""

    code: str = "bad_request"
    """The failure's stable name, such as "fenced"."""
    in_doubt: bool = False
    """The write may still land. Read it back, here or after the next boot."""
    rolled_back: bool = False
    """The failure undid the whole SQL transaction that the call was part of."""
    fatal: bool = False
    """The instance has ended, and every later call will fail too."""
    exit_code: int = 1
    """What to exit with, so that a supervisor knows whether to restart the program."""


class Unavailable(Error):
    """No majority of the mesh answered in time. Try again, minding `in_doubt`."""


class Fenced(Error):
    """A newer instance owns the volume. Stop."""


class Alarm(Error):
    """The volume is refused, as after a rollback. Stop, and tell a person.

    A loader of the bare API raises one to refuse its files as corrupt.
    """

    code = "corrupt"
    fatal = True
    exit_code = 5


class Conflict(Error):
    """A condition of a batch did not hold."""

    index: int
    """The condition's place among the batch's steps."""


class Limited(Error):
    """The account is locked, or its limit is used up. Nothing was spent."""

    retry_after: int
    """About how many seconds the caller should wait."""


_KINDS: dict[str, type[Error]] = {
    "unavailable": Unavailable,
    "fenced": Fenced,
    "conflict": Conflict,
    "limited": Limited,
}


def volume_error(
    code: str, message: str, exit_code: int, in_doubt: bool, rolled_back: bool, fatal: bool
) -> Error:
    error = (Alarm if exit_code == Alarm.exit_code else _KINDS.get(code, Error))(message)
    error.code, error.exit_code = code, exit_code
    error.in_doubt, error.rolled_back, error.fatal = in_doubt, rolled_back, fatal
    return error


def cause(error: BaseException) -> Error | None:
    """The volume's error behind one of the SQL driver or of a framework, or `error` itself.

    It is None if the failure was SQLite's own, such as a broken constraint.
    """
    if isinstance(error, Error):
        return error
    return copy(getattr(_drivers_error(error), "_volume_error", None))


def _drivers_error(error: BaseException) -> BaseException:
    seen = set()
    while not hasattr(error, "_volume_error") and error.__cause__ and id(error) not in seen:
        seen.add(id(error))
        error = error.__cause__
    return error


def put_in_doubt(error: BaseException) -> None:
    """For a call that has written something before this failure, if it is the volume's."""
    if isinstance(error, Error):
        error.in_doubt, error.rolled_back = True, False
    elif found := getattr(carrier := _drivers_error(error), "_volume_error", None):
        vars(carrier).update(in_doubt=True, rolled_back=False)
        put_in_doubt(found)


@contextmanager
def after_a_write() -> Iterator[None]:
    """Keeps a failure within it from saying that nothing was saved."""
    try:
        yield
    except Exception as error:
        put_in_doubt(error)
        raise


class Removed:
    """An attribute that only says what to use in its place."""

    def __init__(self, advice: str) -> None:
        self._advice = advice

    def __set_name__(self, owner: type, name: str) -> None:
        self._name = f"{owner.__name__}.{name}"

    def __get__(self, *_: object) -> NoReturn:
        raise AttributeError(f"{self._name} has been removed. {self._advice}")
