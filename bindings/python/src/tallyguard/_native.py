"""The native part of the SQL driver, from `crates/program/python`. `_native.pyi` declares it."""

import sys

from ._library import load_extension

sys.modules[__name__] = load_extension(__name__)
