"""Builds the native library, and puts it in the wheel."""

import json
import subprocess
import sysconfig
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class LibraryHook(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        build = "cargo build --release --locked --package tallyguard-python"
        messages = subprocess.check_output(
            [*build.split(), "--message-format=json-render-diagnostics"], cwd=self.root
        )
        files = [
            file for line in messages.splitlines() for file in json.loads(line).get("filenames", [])
        ]
        (library,) = (file for file in files if file.endswith("/libtallyguard_python.so"))
        build_data["force_include"][library] = "tallyguard/libtallyguard.so"
        build_data["pure_python"] = False
        # The library keeps to the stable ABI, so one wheel serves every later version of Python.
        build_data["tag"] = "cp311-abi3-" + sysconfig.get_platform().replace("-", "_")
