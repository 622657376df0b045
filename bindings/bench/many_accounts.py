"""Enrols many accounts in `limiter` on a `dev` mesh, and checks guesses, deletions and a restart.

Files go under TMPDIR. Each line that it prints has the enclave's peak of memory.
"""

import argparse
import json
import random
import tempfile
from collections.abc import Iterable
from pathlib import Path
from time import perf_counter

from harness import Guest, Mesh, dev_mesh
from requests_in_bulk import exchange, peak_mib
from workers import RELEASE

ATTEMPTS = 10
SAMPLE = 3000
GONE = '{"ok":false,"error":"bad_request"'


def name(number: int) -> str:
    """The names come in no order, as real ones do."""
    return f"{number * 0x9E3779B97F4A7C15 % (1 << 64):016x}"


def line(op: str, number: int, fields: str = "") -> str:
    return f'{{"op":"{op}","account":"{name(number)}"{fields}}}'


def enrol(number: int) -> str:
    return line("enrol", number, f',"pin":"{number}","secret":"{number:032}","attempts":{ATTEMPTS}')


class Limiter:
    def __init__(self, mesh: Mesh) -> None:
        start = perf_counter()
        self.guest: Guest = mesh.launch(["limiter"], "accounts", "--timeout=120")
        self.pid = json.loads(self.guest.receive())["pid"]
        print(f"boot: {perf_counter() - start:.1f} s", flush=True)

    def expect(self, what: str, lines: Iterable[str], parts: Iterable[str]) -> None:
        """Each line's answer must contain its part."""
        start, count = perf_counter(), 0
        for answer, part in zip(exchange(self.guest, lines), parts, strict=True):
            assert part in answer, (what, answer)
            count += 1
        rate = count / (perf_counter() - start)
        print(f"{what}: {count:,} at {rate:,.0f} a second, {peak_mib(self.pid)} MiB", flush=True)

    def expect_each(self, what: str, op: str, numbers: list[int], fields: str, part: str) -> None:
        lines = [line(op, it, fields.format(it)) for it in numbers]
        self.expect(what, lines, [part.replace("SECRET", f"{it:032}") for it in numbers])


def main() -> None:
    parser = argparse.ArgumentParser(description="Fills `limiter`, and checks it.")
    parser.add_argument("accounts", type=int)
    count = parser.parse_args().accounts
    chosen = random.sample(range(count), 3 * SAMPLE)
    charged, deleted, untouched = (chosen[at::3] for at in range(3))
    whole, one_less = f'"remaining":{ATTEMPTS}}}', f'"remaining":{ATTEMPTS - 1}'
    with (
        tempfile.TemporaryDirectory() as folder,
        dev_mesh(RELEASE / "tallyguard", Path(folder), nodes=5) as mesh,
    ):
        first = Limiter(mesh)
        first.expect("enrolments", map(enrol, range(count)), (whole for _ in range(count)))
        first.expect_each("wrong guesses", "guess", charged, ',"pin":"x"', one_less)
        first.expect_each("deletions", "delete", deleted, "", '"deleted":true')
        first.guest.process.kill()
        first.guest.process.wait()
        second = Limiter(mesh)
        second.expect_each("charges that last", "remaining", charged, "", one_less)
        second.expect_each("guesses at the deleted", "guess", deleted, ',"pin":"{}"', GONE)
        second.expect_each("right guesses", "guess", untouched, ',"pin":"{}"', '"secret":"SECRET"')
        second.expect("names that are free again", map(enrol, deleted), [whole] * SAMPLE)
        stored = sum(it.stat().st_size for it in Path(folder, "accounts").glob("*.segment"))
        print(f"segments: {stored / 1e9:.2f} GB")


if __name__ == "__main__":
    main()
