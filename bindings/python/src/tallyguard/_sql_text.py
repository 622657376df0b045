"""Tells writes from queries, and splits a script between its transactions."""

import re
import sqlite3
from collections.abc import Iterable, Iterator

RETURNING = re.compile(r"\breturning\b", re.IGNORECASE)
COMMENT = r"--[^\n]*|/\*.*?(?:\*/|\Z)"
WRITES = ("insert", "update", "delete", "replace")
_FIRST_WORD = re.compile(rf"(?:\s|([;\ufeff])|{COMMENT})*(\w*)", re.DOTALL)
_NAME = r"[\w$\x80-\ufefe\uff00-\U0010ffff]+"
_TOKEN = re.compile(
    rf"""((?:'[^']*')+|(?:"[^"]*")+|(?:`[^`]*`)+|\[[^]]*]|{_NAME})|{COMMENT}|;""", re.S
)


def first_word(sql: str) -> tuple[str, bool]:
    """Also whether it follows a mark that SQLite skips, and `sqlite3` does not."""
    start = _FIRST_WORD.match(sql)
    return (start[2].lower(), start[1] is not None) if start else ("", False)


def _words(sql: str) -> list[str]:
    """Keywords, names and quoted texts. SQLite ignores the case of ASCII letters only."""
    return [word.encode().lower().decode() for word in _TOKEN.findall(sql) if word]


def _unquoted(name: str) -> str:
    return name[1:-1].replace(name[-1] * 2, name[-1]) if name[0] in "'\"`[" else name


def has_returning(script: object) -> bool:
    if not isinstance(script, str) or not RETURNING.search(script):
        return False
    return "returning" in _words(script)


def is_returning_write(sql: str) -> bool:
    return has_returning(sql) and _words(sql)[0] in ("with", *WRITES)


def is_query(sql: object) -> bool:
    if not isinstance(sql, str):
        return False
    word = first_word(sql)[0]
    return word in ("select", "values") or (word == "with" and not {*WRITES} & {*_words(sql)})


def statements(script: str) -> Iterator[str]:
    start = 0
    for token in _TOKEN.finditer(script):
        if token[0] != ";":
            continue
        statement = script[start : token.end()]
        # SQLite takes a byte order mark for a space, except in this call.
        if sqlite3.complete_statement(statement.replace("\ufeff", " ")):
            yield statement
            start = token.end()
    yield script[start:]


def transactions(script: Iterable[str]) -> Iterator[str]:
    """Joins the statements of each transaction, if none is open at first and nothing fails."""
    part: list[str] = []
    savepoints: list[str | None] = []
    for statement in script:
        part.append(statement)
        words = _words(statement) or [";"]
        verb, name = words[0], _unquoted(words[-1])
        if verb in ("begin", "savepoint"):
            savepoints.append(name if verb == "savepoint" else None)
        elif verb == "release" or (verb == "rollback" and "to" in words):
            if name in savepoints:
                place = len(savepoints) - savepoints[::-1].index(name)
                del savepoints[place - 1 if verb == "release" else place :]
        elif verb in ("commit", "end", "rollback"):
            savepoints.clear()
        if not savepoints:
            yield "".join(part)
            part.clear()
    yield "".join(part)
