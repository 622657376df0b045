"""Programs that a limited key signs are confined, and must work all the same."""

import subprocess
from pathlib import Path

import pytest
from evaluated import Python
from harness import INTERPRETER, Guest, Mesh, Program, build_c


def operate(mesh: Mesh, *words: str | Path) -> None:
    subprocess.run([mesh.tallyguard, *words], cwd=mesh.folder, check=True)


@pytest.fixture(scope="module")
def key(mesh: Mesh) -> str:
    limits = ("--serial=1", "--volume-prefix=test_")
    operate(mesh, "signer", "new", "limited.key", "--mesh=mesh", *limits)
    for holder in 1, 2:
        root = f"--key=mesh/throwaway/root-{holder}.key"
        operate(mesh, "root", "sign", "limited.key.delegation", root, "--yes")
    return "limited.key"


def launch_limited(mesh: Mesh, key: str, program: Program, volume: str) -> Guest:
    image, *rest = program
    release = ("--name=any", "--security-version=1", f"--image={image}", f"--volume={volume}")
    signing = ("--mesh=mesh", f"--signing-key={key}", "--out=limited")
    operate(mesh, "manifest", "program", *signing, *release, *rest)
    manifest = f"--manifest={mesh.folder}/limited/{volume}.manifest"
    mesh.guests.append(Guest(mesh.command([image], volume, manifest, "--timeout=60")))
    return mesh.guests[-1]


@pytest.mark.skipif(not INTERPRETER.startswith("/usr/"), reason="it could not read its library")
def test_python_works_and_reads_no_key(
    mesh: Mesh, key: str, evaluator: Program, volume: str
) -> None:
    python = Python(launch_limited(mesh, key, evaluator, volume))
    python.run(
        "import asyncio, concurrent.futures, hashlib, ssl, time",
        "volume = Volume.open()",
        "db = volume.connect('visits.db')",
        "with db: db.execute('CREATE TABLE visits AS SELECT datetime()')",
        "put = lambda number: volume.transact(lambda tx: tx.put(str(number), 'value'))",
        "list(concurrent.futures.ThreadPoolExecutor(8).map(put, range(64)))",
        "asyncio.run(asyncio.to_thread(put, 64))",
    )
    assert python("db.execute('SELECT count(*) FROM visits').fetchone()") == (1,)
    assert python("volume.get('64')") == b"value"
    assert python("transact(db, lambda _: 1)") == 1
    secrets = mesh.folder / "mesh/throwaway/host.machine"
    assert python.failure(f"open('{secrets}')")["error"] == "PermissionError"


@pytest.mark.parametrize("check", ["bad_arguments", "signals"])
def test_c_works(mesh: Mesh, key: str, check: str) -> None:
    checks = build_c(Path(__file__).with_name("checks.c"), mesh.folder / f"limited-{check}")
    guest = launch_limited(mesh, key, [checks, "--", check], f"test_limited_{check}")
    assert guest.receive() == f"{check} passed"
