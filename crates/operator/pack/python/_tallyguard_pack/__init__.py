"""Starts a packed program, which then finds its files as if they were installed under `ROOT`."""

import json
import os
import site
import sys
from importlib.machinery import SourceFileLoader
from types import ModuleType
from zipimport import zipimporter

from .files import ROOT, Files
from .native import Libraries
from .redirect import redirect_files, redirect_libraries, redirect_ssl


def start() -> None:
    pack = sys.path[0]
    index = json.loads(zipimporter(pack).get_data(f"{__name__}/index.json"))
    if index["cache_tag"] != sys.implementation.cache_tag:
        sys.exit(f"this pack is for {index['cache_tag']}, not {sys.implementation.cache_tag}")
    files = Files(os.open(pack, os.O_RDONLY), index["tree"])
    redirect_files(files)
    redirect_libraries(Libraries(files, index["libraries"]))
    redirect_ssl(files)

    sys.path[0] = f"{ROOT}/app"
    # The interpreter would define these only while it loaded the host's packages.
    site.setquit()
    site.setcopyright()
    site.sethelper()
    site.addsitedir(f"{ROOT}/packages")
    main = sys.modules["__main__"] = ModuleType("__main__")
    main.__file__ = sys.argv[0] = f"{ROOT}/app/__main__.py"
    SourceFileLoader("__main__", main.__file__).exec_module(main)
