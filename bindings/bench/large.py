"""Times each interface on a large volume, beside plain SQLite, and prints a Markdown table.

Files go under TMPDIR, which must be on the disk that is to be measured. Every answer is checked.

A worker runs as an enclave. It prints its process id, and then answers each line
`COMMAND PLACE COUNT LENGTH MILLISECONDS REST` with its records and its nanoseconds. PLACE is
`keys`, `sealed`, or the path of a plain database. That has COUNT records of LENGTH bytes.

    load   adds records in order, from the key REST on, and waits for each MiB of them
    get    reads one key at a time, by Zipf's law, with the seed REST
    gets   the same from many callers
    scan   reads the records in order, from the key REST on
    run    runs the statements REST, in Rust only

In Python, `await_` before a command makes it use `asyncio`.
"""

import argparse
import json
import random
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from time import perf_counter
from typing import Any

from harness import Guest, Mesh, Program, build_c, build_python, dev_mesh
from requests_in_bulk import exchange, peak_mib
from workers import HERE, RELEASE

STRIDE = 2_654_435_761
COMMANDS = ("get", "gets", "scan", "load")
SCHEMA = "CREATE TABLE t (k INTEGER PRIMARY KEY, n, v)"
FOR_EVER_MS = 10**9
SAMPLES = {"keys": "kv", "sealed": "sql"}
LABELS = {"keys": "Key-value", "sealed": "SQL"}


def value(key: int, length: int) -> str:
    return f"{key:010}" + chr(ord("a") + key % 26) * (length - 10)


def rounded(rate: float) -> str:
    return f"{float(f'{rate:.2g}'):,.0f}"


class Trial:
    """One volume or plain database, on which each interface takes its turn."""

    def __init__(self, mesh: Mesh, options: argparse.Namespace, place: str, copies: int) -> None:
        self.mesh, self.place, self.copies = mesh, place, copies
        self.length: int = options.length
        self.count: int = options.megabytes * 10**6 // (self.length + 10)
        self.ms: int = options.milliseconds
        self.next_key = self.count
        self.volume = f"{Path(place).stem}-{copies}"

    @contextmanager
    def launch(self, label: str, program: Program) -> Iterator[Guest]:
        """It ends the table's row with the enclave's peak of memory."""
        disk = [f"--disk={self.mesh.folder / self.volume}"]
        place = ["--copies=3", "--machine=host-0"] if self.copies == 3 else disk
        flags = [f"--mesh={self.mesh.folder}/mesh", f"--volume={self.volume}", "--timeout=120"]
        guest = Guest([self.mesh.tallyguard, "run", program[0], *flags, *place, *program[1:]])
        self.mesh.guests.append(guest)
        greeting = json.loads(guest.receive())
        kind = LABELS.get(self.place, "Plain SQLite") + (", 3 copies" if self.copies == 3 else "")
        print(f"| {kind} | {label} |", end="", flush=True)
        yield guest
        print(f" {peak_mib(greeting if isinstance(greeting, int) else greeting['pid'])} |")
        assert guest.finish() == 0

    def rate(self, worker: Guest, command: str, rest: object, ms: int) -> str:
        line = f"{command} {self.place} {self.count} {self.length} {ms} {rest}"
        records, nanoseconds = map(int, worker.ask(line).split())
        return rounded(records * 1e9 / nanoseconds)

    def fill(self, rust: Program) -> None:
        with self.launch("Rust: the first load, and an index", rust) as worker:
            if self.place != "keys":
                self.rate(worker, "run", f"PRAGMA journal_mode = WAL; {SCHEMA}", 0)
            load, index = self.rate(worker, "load", 0, FOR_EVER_MS), ""
            if self.place != "keys":
                index = ", " + self.rate(worker, "run", "CREATE INDEX i ON t (n)", 0)
                self.rate(worker, "run", "DROP INDEX i", 0)
            print(f" | | | {load}{index} |", end="")

    def time_worker(self, label: str, program: Program) -> None:
        with self.launch(label, program) as worker:
            rests = {
                "scan": random.randrange(self.count // 4),
                "load": self.next_key,
            }
            self.next_key += 10**8
            for command in COMMANDS:
                rest = rests.get(command, random.randrange(1, 10**9))
                command = f"await_{command}" if label == "`asyncio`" else command
                print(f" {self.rate(worker, command, rest, self.ms)} |", end="", flush=True)

    def request(self, key: int, writes: bool) -> tuple[dict[str, Any], dict[str, Any]]:
        """With some fields of its answer."""
        text = value(key, self.length)
        if self.place == "keys":
            put = {"op": "put", "key": text[:10], "value": text}
            return (put, {}) if writes else ({"op": "get", "key": text[:10]}, {"value": text})
        sql = "INSERT INTO t VALUES (?, 0, ?)" if writes else "SELECT v FROM t WHERE k = ?"
        request = {"op": "execute", "sql": sql, "params": [key, text] if writes else [key]}
        return request, {"rows": [] if writes else [[text]]}

    def time_sample(self) -> None:
        name = SAMPLES[self.place]
        total = min(self.ms * 50, self.ms * 200_000 // self.length)
        keys = [int(self.count ** random.random()) * STRIDE % self.count for _ in range(total)]
        with self.launch(f"The `{name}` program", [name]) as program:
            for cell in ("get", "gets", "", "load"):
                if cell == "load":
                    keys = list(range(self.next_key, self.next_key + total // 2))
                chosen = keys[: total // 20] if cell == "get" else keys if cell else []
                calls = [self.request(key, cell == "load") for key in chosen]
                lines, start = [json.dumps(request) for request, _ in calls], perf_counter()
                answers = list(
                    map(program.ask, lines) if cell == "get" else exchange(program, lines)
                )
                rate = rounded(len(calls) / (perf_counter() - start))
                for answer, (_, fields) in zip(map(json.loads, answers), calls, strict=True):
                    assert answer["ok"] and answer | fields == answer, answer
                print(f" {rate if cell else ''} |", end="", flush=True)


def build(folder: Path, name: str) -> dict[str, Program]:
    """A volume belongs to one program, so each is given that `name`."""
    python = build_python(HERE / "large_worker.py", folder / "large_worker.pyz")
    programs: dict[str, Program] = {
        "Rust": [RELEASE / "examples/large_worker"],
        "C": [build_c(HERE / "large_worker.c", folder / "large_worker", "-lm")],
        "Python": python,
        "`asyncio`": python,
    }
    for label, (image, *arguments) in programs.items():
        link = Path(tempfile.mkdtemp(dir=folder), name)
        link.symlink_to(image)
        programs[label] = [link, *arguments]
    return programs


def time_place(options: argparse.Namespace, place: str, copies: int) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        programs = build(folder, SAMPLES.get(place, "sql"))
        with dev_mesh(RELEASE / "tallyguard", folder, 5, "--hosts=3") as mesh:
            is_plain = place == "plain"
            trial = Trial(mesh, options, str(folder / "plain.db") if is_plain else place, copies)
            trial.fill(programs["Rust"])
            for label, program in programs.items():
                if not (is_plain and label == "`asyncio`"):
                    trial.time_worker(label, program)
            if not is_plain:
                trial.time_sample()


def main() -> None:
    places: Sequence[str] = ("keys", "sealed", "plain")
    parser = argparse.ArgumentParser(description="Times each interface on a large volume.")
    parser.add_argument("megabytes", type=int)
    parser.add_argument("length", type=int, help="the bytes of a value, from 12 to 1048576")
    parser.add_argument("--only", choices=places, action="append")
    parser.add_argument("--copies", type=int, choices=(1, 3), action="append")
    parser.add_argument("--milliseconds", type=int, default=2000, help="for each figure")
    options = parser.parse_args()
    print("| Store | Interface | One caller's reads | Many callers' | Scan | Load | Peak MiB |")
    print("|---" * 7 + "|")
    for place in options.only or places:
        for copies in [1] if place == "plain" else options.copies or (1, 3):
            time_place(options, place, copies)


if __name__ == "__main__":
    main()
