"""A limiter and a ledger with 64 callers on each framework, in takeovers, kills and outages."""

from pathlib import Path

import connections
import pytest
from harness import Mesh, build_python
from test_many_callers import Limiter, interrupt


@pytest.mark.parametrize(
    "styles",
    [("Django-closure", "SQLAlchemy-closure", "asyncio"), ("Django-atomic", "SQLAlchemy-begin")],
    ids=["closures", "blocks"],
)
def test_no_budget_is_overspent_and_transfers_keep_their_total(
    mesh: Mesh, styles: tuple[str, ...]
) -> None:
    script = Path(__file__).with_name("framework_limiter.py")
    program = build_python(script, mesh.folder / f"{styles[0]}.pyz")
    with connections.framework_packages() as packages:
        launch = connections.set_up([*program, packages])
        interrupt(mesh, [Limiter(mesh, launch, style, style) for style in styles])
