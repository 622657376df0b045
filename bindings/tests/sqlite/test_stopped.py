"""Withheld calls and closures fail in the same way where nothing is withheld."""

from collections.abc import Callable
from inspect import signature
from typing import Any

import pytest
import test_driver as driver
import test_failures as failures
import test_signals as signals
from evaluated import Launch, Python
from harness import Mesh

STOP = "from tallyguard._sql_intruders import _stop; _stop()"
BODIES: list[Callable[..., None]] = [
    failures.test_a_withheld_bodys_own_error_tells_of_its_earlier_commits,
    failures.test_a_withheld_write_to_another_threads_blob_is_rolled_back,
    failures.test_so_is_a_write_to_a_blob_that_is_opened_and_closed_meanwhile,
    failures.test_it_is_in_doubt_if_the_other_thread_has_committed_it,
    failures.test_a_call_that_rolls_back_another_threads_blob_rolls_back_what_it_has_read_too,
    failures.test_a_blob_that_another_thread_has_finished_with_is_left_alone,
]
CASES: list[Callable[..., None]] = [
    *BODIES,
    driver.test_a_closure_that_raises_writes_nothing,
    driver.test_a_closure_cannot_commit_a_part_of_itself,
    driver.test_closures_on_a_shared_connection_each_get_their_own_outcome,
    failures.test_a_failed_closure_is_in_doubt_if_it_has_written_elsewhere,
    signals.test_an_interrupted_closures_own_query_does_not_keep_the_lock,
    signals.test_a_closure_is_refused_in_a_transaction_that_has_failed,
]


def run_after(first: str, mesh: Mesh, launch: Launch, case: Callable[..., None]) -> None:
    def prepared(*flags: str, **options: Any) -> Python:
        return launch(*flags, **options).run(first)

    fixtures = {"mesh": mesh, "launch": prepared}
    case(*(fixtures[name] for name in signature(case).parameters))


@pytest.mark.parametrize("case", CASES, ids=map(str, range(len(CASES))))
def test_with_withholding_stopped(mesh: Mesh, launch: Launch, case: Callable[..., None]) -> None:
    run_after(STOP, mesh, launch, case)


@pytest.mark.parametrize("case", BODIES, ids=map(str, range(len(BODIES))))
def test_with_the_default_withhold(mesh: Mesh, launch: Launch, case: Callable[..., None]) -> None:
    run_after("sharing = withhold", mesh, launch, case)
