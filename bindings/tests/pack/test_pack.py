"""What goes into a pack, what its program sees, and what a host can change."""

import json
import os
import shutil
import subprocess
import time
import zipfile
from pathlib import Path

import pytest
from evaluated import Python
from harness import BUILT, Guest, Mesh
from packing import pack, try_pack

HERE = "from pathlib import Path; import __main__; here = Path(__main__.__file__).resolve().parent"


@pytest.fixture
def app(tmp_path: Path) -> Path:
    """The evaluator, with a data file."""
    (tmp_path / "app/data").mkdir(parents=True)
    (tmp_path / "app/data/limit.txt").write_text("three attempts")
    shutil.copy(Path(__file__).parent.with_name("evaluator.py"), tmp_path / "app/__main__.py")
    return tmp_path / "app"


def start(mesh: Mesh, app: Path, volume: str) -> Python:
    program = pack(mesh, app, app.with_suffix(".pyz"))
    return Python(mesh.launch([program], volume, "--timeout=60")).run(HERE)


def build_library(out: Path, source: str, *flags: str | Path) -> Path:
    out.parent.mkdir(exist_ok=True)
    command = ["cc", "-shared", "-fPIC", f"-Wl,-soname,{out.name}", "-o", out, "-xc", "-", "-xnone"]
    subprocess.run([*command, *flags], input=source, text=True, check=True)
    return out


def test_packed_files_read_like_installed_ones(mesh: Mesh, app: Path, volume: str) -> None:
    (app / ".env").write_text("a secret")
    (app / "venv").mkdir()
    (app / "venv/pyvenv.cfg").touch()
    (app / "data/empty é").touch()
    (app / "link").symlink_to("data/limit.txt")
    python = start(mesh, app, volume).run("import importlib.metadata, inspect, mmap, os, pickle")
    assert python("[names for _, *names in os.walk(here)]")[::2] == [
        [["__pycache__", "data"], ["__main__.py", "link"]],
        [[], ["empty é", "limit.txt"]],
    ]
    assert python("[it.read_text() for it in sorted(here.glob('d*/*'))]") == ["", "three attempts"]
    mapped = "mmap.mmap(os.open(bytes(here / 'data/../link'), os.O_RDONLY), 0)[:5]"
    assert python(mapped) == b"three"
    assert python("(here / 'link').stat().st_size, (here / 'absent').exists()") == (14, False)
    assert python("inspect.getsource(__main__.describe)").startswith("def describe")
    assert python("[it.name for it in importlib.metadata.distributions()]") == ["tallyguard"]
    assert python("pickle.loads(pickle.dumps(os.stat)) in os.supports_fd")
    assert "Read-only" in python.failure("(here / 'link').write_text('')")["message"]
    assert python.failure("open(here)")["error"] == "IsADirectoryError"
    assert python.failure("open(here / 'link/a')")["error"] == "NotADirectoryError"


def test_openssl_reads_a_packed_certificate(mesh: Mesh, app: Path, volume: str) -> None:
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout key.pem -out ca.pem"
    subprocess.run(request.split(), cwd=app, check=True)
    python = start(mesh, app, volume).run("import ssl")
    python.run("context = ssl.create_default_context(cafile=here / 'ca.pem')")
    python.run("context.load_cert_chain(here / 'ca.pem', keyfile=here / 'key.pem')")
    assert python("len(context.get_ca_certs())") == 1


def test_a_library_links_to_packed_ones_and_never_the_hosts(
    mesh: Mesh, app: Path, volume: str
) -> None:
    caller = "int inner(void); int outer(void) { return inner() + 1; }"
    packed = build_library(app / "a.libs/libpacked.so.1", "int inner(void) { return 6; }")
    build_library(app / "a/good.so", caller, packed, "-Wl,-rpath,$ORIGIN/../a.libs")
    hosts = build_library(app.parent / "libhosts.so", "int inner(void) { return 0; }")
    build_library(app / "a/careless.so", caller, hosts, f"-Wl,-rpath,{hosts.parent}")
    python = start(mesh, app, volume).run("from ctypes import CDLL")
    assert python("CDLL(str(here / 'a/good.so')).outer()") == 7
    for load in ("CDLL(str(here / 'a/careless.so'))", "import a.careless"):
        assert "careless.so needs libhosts.so" in python.failure(load)["message"]

    subprocess.run(["cc", "-shared", "-o", hosts, "-xc", os.devnull], check=True)
    build_library(app / "a/careless.so", caller, "-Wl,--no-as-needed", hosts)
    with pytest.raises(AssertionError, match="links to the path"):
        pack(mesh, app, app.with_suffix(".pyz"))


def without_sections(library: Path) -> None:
    content = bytearray(library.read_bytes())
    content[0x28:0x30], content[0x3C:0x40] = bytes(8), bytes(4)
    library.write_bytes(content)


def test_no_library_searches_a_folder_of_the_hosts(mesh: Mesh, app: Path, volume: str) -> None:
    hosts = build_library(app.parent / "libhosts.so", "int inner(void) { return 0; }")
    search = f"-Wl,-rpath,{hosts.parent}"
    caller = "int inner(void); int outer(void) { return inner(); }"
    opener = (
        'void *dlopen(const char *, int); int outer(void) { return !dlopen("libhosts.so", 1); }'
    )
    without_sections(build_library(app / "stripped.so", caller, hosts, search))
    without_sections(build_library(app / "runpath.so", opener, search))
    build_library(app / "rpath.so", opener, search, "-Wl,--disable-new-dtags")
    build_library(app / "auxiliary.so", opener, search, "-Wl,--auxiliary,libhosts.so")
    python = start(mesh, app, volume).run("from ctypes import CDLL")
    assert "needs libhosts.so" in python.failure("CDLL(str(here / 'stripped.so'))")["message"]
    for name in ("runpath", "rpath", "auxiliary"):
        assert python(f"CDLL(str(here / '{name}.so')).outer()") == 1, name
    assert "no library" in python.failure("CDLL(str(here / 'data/limit.txt'))")["message"]

    for link in (f"--auxiliary,{hosts}", f"--filter,{hosts}", "--auxiliary,$LIB"):
        build_library(app / "auxiliary.so", opener, f"-Wl,{link}")
        with pytest.raises(AssertionError, match="links to the path"):
            pack(mesh, app, app.with_suffix(".pyz"))


def test_a_packed_file_is_no_older_than_its_launch(mesh: Mesh, app: Path, volume: str) -> None:
    """A web server sends that date, and a browser keeps its copy unless the date has risen."""
    before = time.time()
    (date,) = start(mesh, app, volume)("{it.stat().st_mtime for it in here.rglob('*')}")
    assert before <= date <= time.time()


def test_a_packed_file_never_passes_for_a_missing_one(mesh: Mesh, app: Path, volume: str) -> None:
    python = start(mesh, app, volume).run("import configparser, resource")
    python.run("resource.setrlimit(resource.RLIMIT_FSIZE, (4, 4))")
    failure = python.failure("configparser.ConfigParser().read(here / 'data/limit.txt')")
    assert failure["error"] == "MemoryError"


def test_a_pack_has_its_empty_folders_and_the_usual_builtins(
    mesh: Mesh, app: Path, volume: str
) -> None:
    (app / "static/images").mkdir(parents=True)
    python = start(mesh, app, volume)
    assert python("list((here / 'static/images').iterdir())") == []
    python.start("quit, help, copyright, exit(7)")
    assert python.guest.finish() == 7


def test_cffi_loads_libraries_that_need_each_other(mesh: Mesh, app: Path, volume: str) -> None:
    even, odd = (app / f"lib{name}-0123abcd.so.1.0" for name in ("even", "odd"))
    source = "int {1}(int); int {0}(int n) {{ return n ? {1}(n - 1) : {2}; }}".format
    build_library(even, source("even", "odd", 1))
    build_library(odd, source("odd", "even", 0), even)
    build_library(even, source("even", "odd", 1), odd)
    (app / "requirements.txt").write_text("cffi")
    python = start(mesh, app, volume).run(
        "import cffi; ffi = cffi.FFI(); ffi.cdef('int odd(int);')"
    )
    assert python(f"ffi.dlopen(str(here / '{odd.name}')).odd(7)") == 1
    python.run(f"from _cffi_backend import FFI; FFI().dlopen(str(here / '{even.name}'))")


def test_the_same_files_give_the_same_pack_anywhere(mesh: Mesh, app: Path) -> None:
    first = pack(mesh, app, app / "inside.pyz").read_bytes()
    moved = shutil.copytree(app, app.with_name("moved"), copy_function=shutil.copy)
    assert pack(mesh, moved, app / "inside.pyz").read_bytes() == first


def test_a_signed_pack_runs_confined_and_no_changed_one_runs(mesh: Mesh, app: Path) -> None:
    def tallyguard(line: str) -> None:
        settings = {**os.environ, "TALLYGUARD_MESH": str(mesh.folder / "mesh")}
        subprocess.run([mesh.tallyguard, *line.split()], cwd=app.parent, env=settings, check=True)

    genuine = pack(mesh, app, app.with_suffix(".pyz")).read_bytes()
    tallyguard("signer new limited.key --serial 1 --volume-prefix packed-")
    for key in ("root-1.key", "root-2.key"):
        tallyguard(
            f"root sign limited.key.delegation --yes --key {mesh.folder}/mesh/throwaway/{key}"
        )
    tallyguard(
        "manifest program --image app.pyz --name app --security-version 1 --volume packed-1"
        " --signing-key limited.key --out . -- signed"
    )

    def launch(content: bytes) -> Guest:
        (installed := app.with_name("program")).write_bytes(content)
        manifest = f"--manifest={app.parent}/packed-1.manifest"
        return mesh.launch([installed], "packed-1", manifest, "--timeout=60")

    python = Python(launch(genuine)).run(HERE, "import sys; Volume.open().put('a', '1')")
    # Data, source, native code, the index, the code that starts it, and the interpreter.
    parts = [b"three attempts", b"def describe", b"\x7fELF", b'"searches"', b"def start"]
    changes = [genuine.replace(part, part.swapcase(), 1) for part in parts]
    for changed in [*changes, b"#!/bin/sh" + genuine[genuine.index(b" -IS") :], genuine[:-1]]:
        guest = launch(changed)
        assert (json.loads(guest.receive())["error"], guest.finish()) == ("not_attested", 5)
    assert python("(here / 'data/limit.txt').read_text()") == "three attempts"
    assert python("sys.argv[1:]") == ["signed"]


def test_bad_input_is_explained_and_leaves_the_last_pack(mesh: Mesh, app: Path) -> None:
    def refusal(*args: str | Path) -> str:
        outcome = try_pack(mesh, *args)
        assert outcome.returncode == 2, outcome
        return outcome.stderr

    assert "name its wheel with --with" in refusal(app)
    with zipfile.ZipFile(next((BUILT / "wheel").glob("*.whl"))) as wheel:
        wheel.extractall(app)
    report = json.loads(try_pack(mesh, app, "--json").stdout)
    last = Path(report["pack"]).read_bytes()

    assert "with the program's __main__.py" in refusal(app / "data")
    assert "could not get the packages" in refusal(app, "--with", app / "absent-1-py3-none-any.whl")
    assert "is not Python" in refusal(app, "--python", "/bin/true")
    assert "does not run" in refusal(app, "--python", app / "absent")
    assert "is not a pack" in refusal(app, "--out", app / "__main__.py")
    assert "cannot write" in refusal(app, "--out", app / "absent/app.pyz")
    bad = app / "bad.py"
    for make, words in [
        (lambda: bad.write_text("\ndef"), "bad.py, line 2"),
        (lambda: bad.symlink_to("absent"), "No such file"),
        (lambda: bad.symlink_to("."), "loop"),
        (lambda: os.mkfifo(bad), "not a regular file"),
        (lambda: bad.touch() or os.truncate(bad, 2 << 30), "at most 1 GiB"),
    ]:
        make()
        assert words in refusal(app)
        bad.unlink()
    assert app.with_suffix(".pyz").read_bytes() == last
