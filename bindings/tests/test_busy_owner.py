"""A bare successor in the directory of an owner that keeps replacing the oldest of its files."""

import json

import pytest
from evaluated import Launch
from harness import Mesh

PAGES = 100
KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="a boot cannot hold the oldest files open"
)


@pytest.mark.parametrize("descriptors", [1024, pytest.param(64, marks=KNOWN_ISSUE)])
def test_it_boots_though_a_file_goes_before_every_load(
    mesh: Mesh, launch: Launch, volume: str, descriptors: int
) -> None:
    owner = launch().run(
        "import contextlib; from tallyguard.bare import Owner",
        "owner, _ = Owner.open(lambda head: head.verify_empty())",
        "counters = []",
        "def write():",
        "    draft = owner.draft(); draft.create('page').close()",
        "    counters.append(draft.counter)",
        f"    if len(counters) > {PAGES}:",
        f"        draft.retire(draft.counter - {PAGES}, 'page')",
        "    draft.sync(b'').advance()",
        f"for _ in range({PAGES}): write()",
    )
    owner.start("with contextlib.suppress(Fenced):", "    while True: write()")
    successor = launch().run(
        "import pathlib, resource, time; from tallyguard.bare import Owner",
        f"resource.setrlimit(resource.RLIMIT_NOFILE, ({descriptors}, {descriptors}))",
        f"disk = pathlib.Path({str(mesh.folder / volume)!r})",
        "def load(head):",
        f"    oldest, deadline = head.counter - {PAGES - 1}, time.time() + 2",
        "    while any(disk.glob(f'{oldest:016x}-*')) and time.time() < deadline: time.sleep(0.01)",
        "    head.open_file(oldest, 'page').close(); head.verify(b'')",
    )
    successor.start("Owner.open(load)")
    answer = json.loads(successor.guest.receive())
    owner.guest.process.terminate()
    if "error" in answer:
        assert answer["code"] == "unavailable"
        raise TimeoutError(answer["message"])
