"""A bare successor in the directory of an owner that keeps replacing the oldest of its files."""

import json
from pathlib import Path

import pytest
from evaluated import Launch
from harness import Mesh

PAGES = 100


@pytest.mark.parametrize("descriptors", [1024, 64])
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


@pytest.mark.parametrize(
    ("used", "kept", "opener"),
    [
        (180, 0, "head.open_file(*page)"),
        (0, 180, "head.open_file(*page)"),
        (0, 180, "open(os.dup(0))"),
    ],
)
def test_held_files_leave_the_descriptors_that_the_program_needs(
    mesh: Mesh, launch: Launch, volume: str, used: int, kept: int, opener: str
) -> None:
    """The program has `used` descriptors open, and its loader opens `kept` more."""
    owner = launch().run(
        "import contextlib, time; from tallyguard.bare import Owner",
        "owner, _ = Owner.open(lambda head: head.verify_empty())",
        "def write(pages):",
        "    draft = owner.draft(); draft.replace('diary').close()",
        "    for page in range(pages): draft.create(f'page{page}').close()",
        "    draft.sync(b'').advance()",
        "for _ in range(4): write(100)",
    )
    owner.start("with contextlib.suppress(Fenced):", "    while True: write(0); time.sleep(0.1)")
    launch().run(
        "import contextlib, os, pathlib, resource, time; from tallyguard.bare import Owner",
        "resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))",
        f"others, heads = [os.dup(0) for _ in range({used})], []",
        f"disk = pathlib.Path({str(mesh.folder / volume)!r})",
        "def load(head):",
        "    heads.append(head.counter)",
        "    while len(heads) == 1 and any(disk.glob(f'{head.counter:016x}-*diary*')):",
        "        time.sleep(0.01)",
        "    with contextlib.ExitStack() as stack:",
        f"        for page in [it for it in head.files() if it[1] != 'diary'][:{kept}]:",
        f"            stack.enter_context({opener})",
        "        head.open_file(head.counter, 'diary').close(); head.verify(b'')",
        "Owner.open(load)",
        "assert len(heads) > 1",
    )
    owner.guest.process.terminate()


def boot_beside_a_rolling_owner(launch: Launch, disk: Path, lasting: int, *loader: str) -> None:
    """The owner keeps its first `lasting` pages, and replaces the oldest of the rest.

    Each load gives the owner time to remove that page, and runs the lines `loader`.
    """
    owner = launch().run(
        "import contextlib; from tallyguard.bare import Owner",
        "owner, _ = Owner.open(lambda head: head.verify_empty())",
        "counters = []",
        "def write():",
        "    draft = owner.draft(); draft.create('page').close()",
        "    counters.append(draft.counter)",
        f"    if len(counters) > {lasting + PAGES}:",
        f"        draft.retire(draft.counter - {PAGES}, 'page')",
        "    draft.sync(b'').advance()",
        f"for _ in range({lasting + PAGES}): write()",
    )
    owner.start("with contextlib.suppress(Fenced):", "    while True: write()")
    successor = launch().run(
        "import contextlib, os, pathlib, resource, time; from tallyguard.bare import Owner",
        "resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))",
        f"disk, needs = pathlib.Path({str(disk)!r}), []",
        "def load(head):",
        f"    oldest, deadline = head.counter - {PAGES - 1}, time.time() + 2",
        "    while any(disk.glob(f'{oldest:016x}-*')) and time.time() < deadline: time.sleep(0.01)",
        *(f"    {line}" for line in loader),
        "    head.open_file(oldest, 'page').close(); head.verify(b'')",
    )
    successor.start("Owner.open(load)")
    answer = json.loads(successor.guest.receive())
    owner.guest.process.terminate()
    assert "error" not in answer


def test_it_boots_though_a_file_goes_from_the_middle_of_too_many(
    mesh: Mesh, launch: Launch, volume: str
) -> None:
    boot_beside_a_rolling_owner(launch, mesh.folder / volume, PAGES)


def test_it_boots_though_its_loader_needs_nearly_every_descriptor(
    mesh: Mesh, launch: Launch, volume: str
) -> None:
    """The loader always needs four fewer than were free in its first run."""
    boot_beside_a_rolling_owner(
        launch,
        mesh.folder / volume,
        0,
        "taken = []",
        "if not needs:",
        "    with contextlib.suppress(OSError):",
        "        while True: taken.append(os.dup(0))",
        "    needs.append(len(taken) - 4)",
        "try:",
        "    while len(taken) < needs[0]: taken.append(os.dup(0))",
        "finally:",
        "    for it in taken: os.close(it)",
    )
