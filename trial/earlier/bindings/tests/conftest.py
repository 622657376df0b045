"""`scripts/check-bindings` builds what these tests need, and runs them."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from evaluated import Launch, Python
from harness import BUILT, CHECKOUT, Mesh, Program, build_python, dev_mesh


@pytest.fixture(scope="session")
def mesh(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Mesh]:
    tallyguard = Path(os.environ.get("TALLYGUARD", CHECKOUT / "target/debug/tallyguard"))
    with dev_mesh(tallyguard, tmp_path_factory.mktemp("mesh"), nodes=3) as mesh:
        yield mesh


@pytest.fixture
def volume(request: pytest.FixtureRequest) -> str:
    """A volume that no other test uses."""
    return request.node.name


@pytest.fixture(scope="session")
def evaluator(mesh: Mesh) -> Program:
    return build_python(Path(__file__).with_name("evaluator.py"), mesh.folder / "evaluator.pyz")


@pytest.fixture
def launch(mesh: Mesh, evaluator: Program, volume: str) -> Launch:
    def start(*flags: str, timeout: int = 60, disk: str = "") -> Python:
        return Python(mesh.launch(evaluator, volume, f"--timeout={timeout}", *flags, disk=disk))

    return start


@pytest.fixture(scope="session")
def greenlets() -> Iterator[str]:
    """A line after which an enclave can import `greenlet` and `gevent`."""
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(BUILT / "greenlet", folder, dirs_exist_ok=True)
        Path(folder).chmod(0o755)
        yield f"import sys; sys.path.insert(0, {folder!r})"
