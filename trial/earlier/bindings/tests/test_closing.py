"""A close that a signal's handler, or another thread's body, runs into."""

import json
import time

import pytest
from evaluated import Launch
from harness import Mesh
from test_python import OPEN


@pytest.mark.parametrize("handler", ["v.close()", "raise KeyError"])
def test_a_signal_does_not_turn_a_good_close_into_a_failure(
    mesh: Mesh, launch: Launch, handler: str
) -> None:
    python = launch().run(
        OPEN,
        "import contextlib, signal",
        "from tallyguard import aio",
        f"def on_signal(*_): {handler}",
        "signal.signal(signal.SIGALRM, on_signal)",
    )
    with mesh.frozen():
        python.run("in_flight = aio.Volume(v).put('key', '')")
        python.start(
            "signal.setitimer(signal.ITIMER_REAL, 0.3)",
            "with contextlib.suppress(KeyError): v.close()",
            "v.close()",
        )
        time.sleep(1)
    assert "value" in json.loads(python.guest.receive())
    mesh.wait_until_healthy()


def test_a_bodys_close_does_not_wait_for_one_that_waits_for_the_body(launch: Launch) -> None:
    python = launch().run(
        OPEN,
        "import threading, time",
        "closer, said = threading.Thread(target=v.close, daemon=True), []",
        "def body(_):",
        "    closer.start(); time.sleep(0.5)",
        "    try: v.close()",
        "    except Error as error: said.append(error.code)",
        "worker = threading.Thread(target=v.transact, args=[body], daemon=True)",
    )
    assert python("worker.start(); worker.join(30)", "said") == ["bad_request"]


@pytest.mark.parametrize("inside", ["close", "destroy"])
@pytest.mark.parametrize("outside", ["close", "destroy"])
def test_a_close_that_is_refused_in_a_body_changes_nothing(
    launch: Launch, inside: str, outside: str
) -> None:
    python = launch().run(OPEN, "db = v.connect('db', isolation_level=None)")
    refusal = python.failure(f"v.transact(lambda _: v.{inside}())")
    assert (refusal["code"], refusal["fatal"]) == ("bad_request", False)
    python.run("v.put('key', '')", f"v.{outside}()", "v.close()")
    assert python.failure("db.execute('CREATE TABLE t (v)')")["fatal"]


@pytest.mark.parametrize("call", ["v.put('key', '')", "v.transact(id)", "v.close()"])
def test_a_finalizer_does_not_wait_for_a_body_that_the_exit_gave_up_on(
    launch: Launch, call: str
) -> None:
    python = launch().run(
        OPEN,
        "import sys, threading, time, tallyguard._callbacks",
        "tallyguard._callbacks._PATIENCE_S, inside = 0.1, threading.Event()",
        "def body(_):",
        "    while True: inside.set(); time.sleep(0.001)",
        "class Late:",
        f"    def __del__(self, v=v, id=id): {call}",
        "sys.modules['late'] = Late()",
        "threading.Thread(target=v.transact, args=[body], daemon=True).start()",
    )
    python.guest.send(json.dumps(["inside.wait()", "sys.exit(4)"]))
    try:
        assert python.guest.process.wait(30) == 4
    finally:
        python.guest.process.terminate()


def test_an_exit_handler_may_use_a_bare_volumes_handles(launch: Launch) -> None:
    python = launch().run(
        "import atexit; from tallyguard.bare import Owner",
        "def save():",
        "    draft.replace('state').write(key.seal(b'last words'))",
        "    print(draft.sync(b'last words').advance() > 0, flush=True)",
        "atexit.register(save)",
        "owner, _ = Owner.open(lambda head: head.verify_empty())",
        "key, draft = owner.key('state'), owner.draft()",
    )
    assert python.guest.process.communicate()[0] == "True\n"
