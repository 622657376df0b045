"""`scripts/check-bindings` builds what these tests need, and runs them."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import CHECKOUT, Mesh, dev_mesh


@pytest.fixture(scope="session")
def mesh(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Mesh]:
    tallyguard = Path(os.environ.get("TALLYGUARD", CHECKOUT / "target/debug/tallyguard"))
    with dev_mesh(tallyguard, tmp_path_factory.mktemp("mesh"), nodes=3) as mesh:
        yield mesh


@pytest.fixture
def volume(request: pytest.FixtureRequest) -> str:
    """A volume that no other test uses."""
    return request.node.name
