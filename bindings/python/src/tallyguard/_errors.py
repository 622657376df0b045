"""Errors, grouped by what the caller should do next."""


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
