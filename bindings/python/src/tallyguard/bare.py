"""The sealed write for a program that keeps its own files.

A *state* is whatever the program stores. It describes each state with a few bytes that cover all
of it, such as the state itself or a hash. `Owner.open` boots on the latest acked state, and each
new one goes from `Owner.draft` through `Draft.sync` to `Synced.advance`.
"""

import ctypes
import io
import os
import weakref
from collections.abc import Callable
from ctypes import POINTER, c_char, c_char_p, c_int, c_size_t, c_uint64, c_void_p
from typing import Any, BinaryIO, Self, TypeVar

from ._errors import Error
from ._library import (
    COUNTER,
    DATA,
    HANDLE,
    Bytes,
    Data,
    RawError,
    as_c_string,
    as_counter,
    as_unsigned,
    ending,
    file_function,
    function,
    releaser,
    sized,
)

__all__ = ["Draft", "Head", "Key", "Owner", "Synced", "Writer"]

State = TypeVar("State")


def _free_with(holder: object, release: str, handle: c_void_p) -> None:
    # An exit handler of the program's may still need it.
    weakref.finalize(holder, releaser(release), handle).atexit = False


class _File(ctypes.Structure):
    _fields_ = (("counter", c_uint64), ("label", c_char * 65))


_Loader = ctypes.CFUNCTYPE(c_int, c_void_p, c_void_p, POINTER(RawError))
_BAD_REQUEST = 4
_CODES_OF_LOADERS = {"io": 2, "missing": 100, "stale": 101, "forked": 102, "corrupt": 103}

_open = function("tg_bare_open", _Loader, c_void_p, POINTER(HANDLE))
_head_counter = function("tg_head_counter", HANDLE, COUNTER)
_verify = function("tg_head_verify", HANDLE, *DATA)
_verify_empty = function("tg_head_verify_empty", HANDLE)
_seal = function("tg_key_seal", HANDLE, *DATA, POINTER(Bytes))
_unseal = function("tg_key_open", HANDLE, *DATA, POINTER(Bytes))
_expose = function("tg_key_expose", HANDLE, POINTER(Bytes))
_confirm = function("tg_owner_confirm", HANDLE, COUNTER)
_attest = function("tg_owner_attest", HANDLE, *DATA, POINTER(Bytes))
_prove = function("tg_owner_prove", HANDLE, *DATA, POINTER(Bytes))
_wait_ended = function("tg_owner_wait_ended", HANDLE)
_close = function("tg_owner_close", HANDLE)
_destroy = function("tg_owner_destroy", HANDLE)
_begin = function("tg_draft_begin", HANDLE, POINTER(HANDLE), COUNTER)
_create = function("tg_writer_create", HANDLE, c_char_p, POINTER(HANDLE))
_replace = function("tg_writer_replace", HANDLE, c_char_p, POINTER(HANDLE))
_write = file_function("tg_writer_write", HANDLE, *DATA)
_length = function("tg_writer_length", HANDLE, POINTER(c_uint64))
_reserve = file_function("tg_writer_reserve", HANDLE, c_uint64)
_take_back = file_function("tg_writer_take_back", HANDLE)
_free_writer = releaser("tg_writer_free")
_include = function("tg_draft_include", HANDLE, HANDLE)
_retire = function("tg_draft_retire", HANDLE, c_uint64, c_char_p)
_sync = function("tg_draft_sync", HANDLE, *DATA, POINTER(HANDLE))
_assume_durable = function("tg_draft_assume_durable", HANDLE, *DATA, POINTER(HANDLE))
_advance = function("tg_advance", HANDLE, COUNTER)


class Writer(io.RawIOBase):
    """Appends to a file, and hashes what it appends. It has no buffer and no descriptor.

    If the disk refuses a call, that raises `OSError`, and the instance goes on. Keep the writer
    open for as long as later drafts are to include its file.
    """

    def __init__(self, handle: c_void_p) -> None:
        self._handle = handle

    def writable(self) -> bool:
        return True

    def write(self, data: Any, /) -> int:
        """Appends all of `data`, or else none of it."""
        whole, length = sized(data if isinstance(data, bytes) else memoryview(data))
        _write(self._open_handle(), whole, length)
        return length

    def tell(self) -> int:
        """The file's length, which is where the next write goes."""
        length = c_uint64()
        _length(self._open_handle(), length)
        return length.value

    def reserve(self, size: int) -> None:
        """Sets room aside on the disk for `size` more bytes. The file's length does not change."""
        _reserve(self._open_handle(), as_unsigned(size, 64))

    def take_back(self) -> None:
        """Cuts off all that no advance has covered.

        A draft that has synced any of those bytes can then not be advanced to. It is refused if
        the last advance that covered new bytes of this file did not include it.
        """
        _take_back(self._open_handle())

    def close(self) -> None:
        """The file stays, and the next sync still covers its new bytes."""
        super().close()
        _free_writer(self._handle)

    def _open_handle(self) -> c_void_p:
        if self.closed:
            raise ValueError("the writer is closed")
        return self._handle


class Key:
    """A secret that every launch on this volume derives alike. Collecting it erases it."""

    def __init__(self, handle: c_void_p) -> None:
        self._handle = handle
        _free_with(self, "tg_key_free", handle)

    def seal(self, plaintext: Data) -> bytes:
        """Encrypts and authenticates `plaintext`. It needs no nonce."""
        sealed = Bytes()
        _seal(self._handle, *sized(plaintext), sealed)
        return sealed.take()

    def open(self, sealed: bytes) -> bytes:
        """Decrypts what this key sealed, at any time. Only the head says that it is fresh."""
        plaintext = Bytes()
        _unseal(self._handle, *sized(sealed), plaintext)
        return plaintext.take()

    def expose(self) -> bytes:
        """The key's bytes. A clone derives the same, so it is not safe to count nonces under it."""
        secret = Bytes()
        _expose(self._handle, secret)
        return secret.take()


class _Files:
    """What a head and an owner share: the volume's files and keys."""

    def __init__(self, handle: c_void_p, prefix: str) -> None:
        self._handle = handle
        self._list = function(
            f"{prefix}_files", HANDLE, POINTER(_File), c_size_t, POINTER(c_size_t)
        )
        self._open = function(f"{prefix}_open", HANDLE, c_uint64, c_char_p, POINTER(c_int))
        self._derive = function(f"{prefix}_key", HANDLE, c_char_p, POINTER(HANDLE))

    def files(self) -> list[tuple[int, str]]:
        """The counter and label of each of the volume's files, oldest first."""
        count = c_size_t()
        while True:
            room = (_File * count.value)()
            self._list(self._handle, room, len(room), count)
            if count.value <= len(room):
                return [(file.counter, file.label.decode()) for file in room[: count.value]]

    def open_file(self, counter: int, label: str) -> BinaryIO:
        """Opens, for reading, the file that the draft of state `counter` created as `label`."""
        descriptor = c_int()
        self._open(self._handle, as_counter(counter), as_c_string(label), descriptor)
        return os.fdopen(descriptor.value, "rb")

    def key(self, purpose: str) -> Key:
        """The volume's key for `purpose`. Different purposes give independent keys."""
        handle = HANDLE()
        self._derive(self._handle, as_c_string(purpose), handle)
        return Key(handle)


class Head(_Files):
    """The mesh's latest state. It is valid during one call of the loader."""

    @property
    def counter(self) -> int | None:
        """The counter of the latest acked state, or None if no state was ever acked."""
        counter = c_uint64()
        _head_counter(self._handle, counter)
        return counter.value or None

    def verify(self, state: Data) -> None:
        """Checks that `state` is what `Draft.sync` was given for the latest state."""
        _verify(self._handle, *sized(state))

    def verify_empty(self) -> None:
        """Checks that no state was ever acked, so that the program may start empty."""
        _verify_empty(self._handle)


class Synced:
    """A state that is durable on the host's disk, and that the mesh has not heard of."""

    def __init__(self, handle: c_void_p) -> None:
        self._handle = handle
        _free_with(self, "tg_synced_free", handle)

    def advance(self) -> int:
        """Makes this state the head, and returns its counter once it is acked."""
        counter = c_uint64()
        _advance(self._handle, counter)
        return counter.value


class Draft:
    """A state that is being written. Its files are removed if it is collected before its sync."""

    def __init__(self, handle: c_void_p, counter: int) -> None:
        self._handle = handle
        self.counter = counter
        """No other state of the volume ever has it."""
        _free_with(self, "tg_draft_free", handle)

    def create(self, label: str) -> Writer:
        """Makes an empty file for this state. The host can read it, so seal what goes in."""
        return self._make(_create, label)

    def replace(self, label: str) -> Writer:
        """Like `create`, and retires every earlier file with this label."""
        return self._make(_replace, label)

    def include(self, log: Writer) -> None:
        """Says that this state needs the new bytes of a log that an earlier state created."""
        if not isinstance(log, Writer):
            raise TypeError(f"a draft includes a Writer, and not a {type(log).__name__}")
        _include(self._handle, log._open_handle())

    def retire(self, counter: int, label: str) -> None:
        """Says that this state no longer needs a file. It is removed once this state is acked."""
        _retire(self._handle, as_counter(counter), as_c_string(label))

    def sync(self, state: Data) -> Synced:
        """Syncs and checks the files. `state` must cover every byte that a boot will believe.

        Flush any buffer that you have put round a writer first.
        """
        return self._finish(_sync, state)

    def assume_durable(self, state: Data) -> Synced:
        """Like `sync`, for a state that the caller has made durable somewhere else.

        The caller must also keep the last acked state until this one is acked, or the volume may
        never boot again.
        """
        return self._finish(_assume_durable, state)

    def _make(self, make: Callable[..., None], label: str) -> Writer:
        handle = HANDLE()
        make(self._handle, as_c_string(label), handle)
        return Writer(handle)

    def _finish(self, finish: Callable[..., None], state: Data) -> Synced:
        handle = HANDLE()
        finish(self._handle, *sized(state), handle)
        return Synced(handle)


class Owner(_Files):
    """The one instance whose writes the mesh acks."""

    @classmethod
    def open(cls, load: Callable[[Head], State]) -> tuple[Self, State]:
        """Claims the volume on the state that `load` returns, and fences every older instance.

        `load` must call `Head.verify` or `Head.verify_empty`. It runs again if another instance
        changes the volume meanwhile, so it must change nothing, and let nothing out. Call this in
        place of `Volume.open`, under the same conditions.
        """
        states: list[State] = []
        raised: list[BaseException] = []

        # An exception cannot pass through C, and ctypes would drop it.
        def call_load(head: int, _: int, details: "ctypes._Pointer[RawError]") -> int:
            try:
                states[:] = [load(Head(HANDLE(head), "tg_head"))]
            except BaseException as error:
                if isinstance(error, Error) and error.code in _CODES_OF_LOADERS:
                    details.contents.message = str(error).encode()[: RawError.message.size - 1]
                    return _CODES_OF_LOADERS[error.code]
                raised.append(error)
                return _BAD_REQUEST
            return 0

        handle = HANDLE()
        try:
            _open(_Loader(call_load), None, handle)
        except Error:
            if raised:
                raise raised[0] from None
            raise
        return cls(handle, "tg_owner"), states[0]

    def draft(self) -> Draft:
        """Begins the next state. Build it on the last one advanced to, even if that is in doubt."""
        handle, counter = HANDLE(), c_uint64()
        _begin(self._handle, handle, counter)
        return Draft(handle, counter.value)

    def confirm(self) -> int:
        """Asks the mesh whether this instance still owns the volume. Do so before each answer."""
        counter = c_uint64()
        _confirm(self._handle, counter)
        return counter.value

    def attest(self, challenge: Data) -> str:
        """See `Volume.attest`."""
        text = Bytes()
        _attest(self._handle, *sized(challenge), text)
        return text.take().decode()

    def prove(self, challenge: Data) -> str:
        """See `Volume.prove`."""
        text = Bytes()
        _prove(self._handle, *sized(challenge), text)
        return text.take().decode()

    def wait_ended(self) -> Error:
        """See `Volume.wait_ended`."""
        return ending(_wait_ended, self._handle)

    def close(self) -> None:
        """Waits for the calls in flight, then erases the library's keys."""
        _close(self._handle)

    def destroy(self) -> None:
        """See `Volume.destroy`."""
        _destroy(self._handle)
