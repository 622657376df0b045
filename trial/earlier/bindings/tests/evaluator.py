"""An enclave that runs each line as Python, and answers with its value or its error."""

import json
import sqlite3
import sys

import tallyguard


def describe(error: Exception) -> dict[str, object]:
    cause = tallyguard.cause(error) or error
    names = ("code", "in_doubt", "rolled_back", "fatal", "index")
    details = {name: getattr(cause, name, None) for name in names}
    return {"error": type(cause).__name__, "message": str(cause), **details}


# This collects the credentials, which must be done before standard input is read.
tallyguard.setting("agent")
names = {"sqlite3": sqlite3, **vars(tallyguard)}
for line in sys.stdin:
    *statements, expression = json.loads(line)
    try:
        exec("\n".join(statements), names)
        answer = {"value": repr(eval(expression, names))}
    except Exception as error:
        answer = describe(error)
    print(json.dumps(answer), flush=True)
