"""A script's settings that SQLite ignores inside the script's transaction."""

import re
import sqlite3
from collections.abc import Iterator
from contextlib import closing

_TOKEN = re.compile(
    r"""--[^\n]*|/\*.*?(?:\*/|\Z)|[\s\ufeff]+|('[^']*'|"[^"]*"|`[^`]*`|\[[^]]*]|\w+|.)""", re.DOTALL
)
_SETTING = re.compile(r"""pragma (.* \. )?['"`[]?foreign_keys['"`\]]? [=(]""", re.IGNORECASE)
_LAYOUT = re.compile(
    r"""pragma (.* \. )?['"`[]?(page_size|auto_vacuum)['"`\]]? [=(]""", re.IGNORECASE
)


def _statements(script: str) -> Iterator[tuple[str, str]]:
    """Each one's text, and its first tokens. A trigger comes in pieces, which are no pragmas."""
    start, tokens = 0, list[str]()
    for found in _TOKEN.finditer(script):
        if found[1] == ";":
            yield script[start : found.start()], " ".join(tokens[:5])
            start, tokens = found.end(), []
        elif found[1]:
            tokens.append(found[1])
    yield script[start:], " ".join(tokens[:5])


def split_settings(script: str) -> tuple[list[str], str, list[str]]:
    """Those to run before the transaction, the script for it, and those to run after it."""
    before, within, after, has_work = list[str](), list[str](), list[str](), False
    if "pragma" not in script.lower():
        return before, script, after
    for text, start in _statements(script):
        if _SETTING.match(start):
            # A mistake in it must show before the transaction commits.
            with closing(sqlite3.connect(":memory:")) as trial:
                trial.execute(text)
            (after if has_work else before).append(text)
            continue
        within.append(text)
        if _LAYOUT.match(start) and not has_work:
            before.append(text)
        elif start and not start.lower().startswith("pragma "):
            if after:
                raise sqlite3.ProgrammingError(
                    "a script is one transaction, so it can set foreign_keys only at its start"
                    " and its end. Split it there"
                )
            has_work = True
    return before, ";".join(within), after
