"""The sample program `kv` in Python, for the check from outside to drive through the C library."""

import json
import os
import sys

import tallyguard


def say(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def report(error: tallyguard.Error) -> None:
    say(ok=False, error=error.code, in_doubt=error.in_doubt, message=str(error))


def carry_out(volume: tallyguard.Volume, request: dict[str, str]) -> dict[str, object]:
    if request["op"] == "put":
        return {"counter": volume.put(request["key"], request["value"])}
    if request["op"] == "delete":
        return {"counter": volume.delete(request["key"])}
    value = volume.get(request["key"])
    return {"value": None if value is None else value.decode()}


def main() -> int:
    try:
        volume = tallyguard.Volume.open()
    except tallyguard.Error as error:
        report(error)
        return error.exit_code
    say(ok=True, counter=volume.epoch, pid=os.getpid())
    for line in sys.stdin:
        try:
            say(ok=True, **carry_out(volume, json.loads(line)))
        except tallyguard.Error as error:
            report(error)
            if error.fatal:
                return error.exit_code
    return 0


sys.exit(main())
