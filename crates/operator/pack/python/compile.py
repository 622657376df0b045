"""Reads pairs of a path and a source. Then writes, for each, its `.pyc` and its error.

Every field has a four-byte length before it, and one field of each answer is empty.
"""

import marshal
import sys
from collections.abc import Iterator
from importlib.util import MAGIC_NUMBER, source_hash

# As PEP 552 has it: the importer compares no time, and does not read the source.
UNCHECKED_HASH = (1).to_bytes(4, "little")


def read_fields() -> Iterator[bytes]:
    while length := sys.stdin.buffer.read(4):
        yield sys.stdin.buffer.read(int.from_bytes(length, "little"))


def answer(path: bytes, source: bytes) -> tuple[bytes, bytes]:
    try:
        code = compile(source, path.decode(), "exec", dont_inherit=True)
    except (SyntaxError, ValueError, RecursionError) as error:
        return b"", str(error).encode(errors="replace")
    return MAGIC_NUMBER + UNCHECKED_HASH + source_hash(source) + marshal.dumps(code), b""


fields = list(read_fields())
for pair in map(answer, fields[::2], fields[1::2]):
    for field in pair:
        sys.stdout.buffer.write(len(field).to_bytes(4, "little") + field)
