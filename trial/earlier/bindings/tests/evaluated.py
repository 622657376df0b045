"""The test's end of evaluator.py."""

import ast
import json
from collections.abc import Callable
from typing import Any

from harness import Guest


class Python:
    def __init__(self, guest: Guest) -> None:
        self.guest = guest

    def __call__(self, *lines: str) -> Any:
        """Runs the lines, and gives the value of the last."""
        answer = json.loads(self.guest.ask(json.dumps(lines)))
        assert "value" in answer, answer
        return ast.literal_eval(answer["value"])

    def run(self, *statements: str) -> "Python":
        self(*statements, "None")
        return self

    def start(self, *statements: str) -> None:
        self.guest.send(json.dumps([*statements, "None"]))

    def failure(self, *statements: str) -> dict[str, Any]:
        """Without statements, that of those which were started."""
        if statements:
            self.start(*statements)
        answer = json.loads(self.guest.receive())
        assert "error" in answer, statements
        return answer


Launch = Callable[..., Python]
