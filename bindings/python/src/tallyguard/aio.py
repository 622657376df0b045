"""The key-value volume for `asyncio`. Its calls are those of `tallyguard.Volume`, to be awaited.

Calls that wait together share a sync and a round trip, and none makes the event loop wait for the
disk or the mesh. Cancelling a call does not take back its write, which is then in doubt. If the
volume has refused that write, the instance ends, since a later success would say that it was acked.
Closing a loop gives up its calls in the same way.
"""

import asyncio
import copy
import struct
import threading
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Future
from ctypes import c_void_p
from typing import Any, Self, TypeVar
from weakref import WeakKeyDictionary, WeakValueDictionary, ref

from . import _volume
from ._batch import Batch, steps_of
from ._callbacks import Outcome
from ._errors import Error
from ._library import Data, sized
from ._lock import ReentrantLock
from ._queue import Completion, Queue
from ._scan import PAGE_KEYS, Page, page_arguments
from ._transaction import Transaction
from ._volume import Usage

__all__ = ["Volume"]

Result = TypeVar("Result")


def _counter(completion: Completion) -> object:
    return completion.counter


def _value(completion: Completion) -> object:
    return completion.value.take_if_any()


def _page(completion: Completion) -> object:
    return Page(completion.pairs.take(), completion.value.take_if_any())


def _usage(completion: Completion) -> object:
    fields = completion.value.take_if_any()
    return fields and Usage(*struct.unpack("3Q", fields))


class _Call(asyncio.Future[Any]):
    """A task that waits for this calls `cancel` as it is cancelled, even once this is done."""

    __slots__ = ("calls", "context", "read")
    calls: "_Calls"
    context: object
    read: Callable[[Completion], object]

    def cancel(self, msg: object = None) -> bool:
        # If the completion has been taken, the task would have run before the loop's next take.
        self.calls.abandon(self.context)
        return super().cancel(msg)


class _Calls:
    """The calls that one event loop has in flight."""

    def __init__(self, volume: c_void_p, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.queue = Queue(volume, room=64)
        self._waiting: dict[int, _Call] = {}
        self._dropped_write: Error | None = None
        self._unresumed: set[_Call] = set()
        """Calls that have left the queue, and whose callers have yet to run."""
        reader = self._end_calls
        loop.add_reader(self.queue.descriptor(), reader)
        # A loop lets go of its readers when it is closed.
        self._reader = ref(reader, self._give_up)

    def _give_up(self, _: object) -> None:
        while self._unresumed:
            self.abandon(self._unresumed.pop().context)
        self.queue.free()

    def expect(self, context: object, read: Callable[[Completion], object]) -> _Call:
        """The result of the call that is about to be started with `context`."""
        call = self._waiting[id(context)] = _Call(loop=self.loop)
        call.calls, call.context, call.read = self, context, read
        return call

    def abandon(self, context: object) -> None:
        try:
            self.queue.abandon(context)
        except Error as error:
            self._dropped_write = error.with_traceback(None)

    async def result(self, call: _Call) -> Any:
        """It waits for nothing but `call`, so that callers resume in the order of their calls."""
        try:
            result = await call
        except GeneratorExit:
            self.abandon(call.context)
            raise
        finally:
            self._unresumed.discard(call)
        # This success may have been taken before the write was dropped.
        if self._dropped_write is not None:
            error = copy.copy(self._dropped_write)
            error.in_doubt = call.read is _counter
            raise error
        return result

    def _end_calls(self) -> None:
        for completion in self.queue.take():
            call = self._waiting.pop(completion.context)
            # Reading frees the library's memory, so it is done even if nobody waits any more.
            result = call.read(completion)
            if call.done():
                continue
            self._unresumed.add(call)
            if completion.error.code:
                call.set_exception(completion.exception())
            else:
                call.set_result(result)


class _Shared:
    """What all the wrappers of one blocking volume have in common."""

    def __init__(self) -> None:
        self.thread = threading.local()
        self.by_loop: WeakValueDictionary[int, _Calls] = WeakValueDictionary()
        """By the loop's `id`, since it must keep no loop alive."""
        self.is_closing = False
        self._lock = ReentrantLock()
        self._watcher: threading.Thread | None = None
        self._waiters: set[Future[Error]] = set()

    async def wait_ended(self, volume: _volume.Volume) -> Error:
        ended: Future[Error] = Future()
        try:
            with self._lock:
                self._waiters.add(ended)
                if self._watcher is None:
                    # The loop's own threads are joined when it stops, and this may never return.
                    watcher = threading.Thread(target=self._watch, args=[volume], daemon=True)
                    watcher.start()
                    self._watcher = watcher
            return await asyncio.wrap_future(ended)
        finally:
            self._waiters.discard(ended)

    def _watch(self, volume: _volume.Volume) -> None:
        error = volume.wait_ended()
        with self._lock:
            waiters, self._waiters, self._watcher = self._waiters.copy(), set(), None
        for waiter in waiters:
            if waiter.set_running_or_notify_cancel():
                waiter.set_result(error)


_shared: WeakKeyDictionary[_volume.Volume, _Shared] = WeakKeyDictionary()


class Volume:
    """A sorted key-value store in the enclave's memory, sealed on its host's disk."""

    def __init__(self, volume: _volume.Volume) -> None:
        """Gives an open volume to `asyncio`. Threads may go on using it too."""
        self.blocking = volume
        """The same instance, for threads and for SQLite."""
        self._shared = _shared.setdefault(volume, _Shared())

    @classmethod
    async def open(cls) -> Self:
        """See `tallyguard.Volume.open`."""
        # This collects the launch's credentials, which only the main thread can.
        _volume.setting("agent")
        return cls(await asyncio.to_thread(_volume.Volume.open))

    @property
    def epoch(self) -> int:
        """The counter at which this instance claimed the volume."""
        return self.blocking.epoch

    async def transact(self, body: Callable[[Transaction], Result]) -> Result:
        """See `tallyguard.Volume.transact`. `body` is a plain function, and runs on the loop."""
        calls, outcome = self._calls(), Outcome()
        call = calls.expect(outcome, _counter)
        calls.queue.start_transact(outcome, body)
        await calls.result(call)
        result: Result = outcome.release()
        return result

    async def put(self, key: Data, value: Data) -> int:
        """Stores a value, and returns the write's counter once it is acked."""
        return await self.apply(Batch().put(key, value))

    async def delete(self, key: Data) -> int:
        """Removes a key if it is there, and returns the write's counter once it is acked."""
        return await self.apply(Batch().delete(key))

    async def apply(self, batch: Batch) -> int:
        """Applies the whole batch as one write and returns its counter, or raises `Conflict`."""
        counter: int = await self._start(Queue.start_batch, steps_of(batch), _counter)
        return counter

    async def get(self, key: Data) -> bytes | None:
        """Reads a value, once the mesh has confirmed that this instance owns the volume."""
        value: bytes | None = await self._start(Queue.start_get, sized(key), _value)
        return value

    async def scan(self, prefix: Data = b"") -> dict[bytes, bytes]:
        """See `tallyguard.Volume.scan`."""
        page: Page = await self._start(Queue.start_scan, sized(prefix), _page)
        return page.items

    async def scan_page(
        self,
        prefix: Data = b"",
        *,
        start: Data = b"",
        end: Data | None = None,
        limit: int = PAGE_KEYS,
    ) -> Page:
        """See `tallyguard.Volume.scan_page`."""
        arguments = page_arguments(prefix, start, end, limit)
        page: Page = await self._start(Queue.start_page, arguments, _page)
        return page

    async def items(
        self, prefix: Data = b"", *, start: Data = b"", end: Data | None = None
    ) -> AsyncIterator[tuple[bytes, bytes]]:
        """See `tallyguard.Volume.items`."""
        following: Data | None = start
        while following is not None:
            page, following = await self.scan_page(prefix, start=following, end=end)
            for item in page.items():
                yield item

    async def usage(self) -> Usage:
        """How full the volume is."""
        usage: Usage = await self._start(Queue.start_usage, (), _usage)
        return usage

    async def attest(self, challenge: Data) -> str:
        """See `tallyguard.Volume.attest`."""
        return await asyncio.to_thread(self.blocking.attest, challenge)

    async def prove(self, challenge: Data) -> str:
        """See `tallyguard.Volume.prove`."""
        return await asyncio.to_thread(self.blocking.prove, challenge)

    async def wait_ended(self) -> Error:
        """Waits until the instance ends, and returns why: `Fenced` if a newer one took over."""
        return await self._shared.wait_ended(self.blocking)

    async def close(self) -> None:
        """Waits for the calls in flight, then erases the library's keys and state."""
        self._shared.is_closing = True
        await asyncio.to_thread(self.blocking.close)

    async def destroy(self) -> None:
        """Retires the volume for ever, and removes its files. No copy will boot again."""
        self._shared.is_closing = True
        await asyncio.to_thread(self.blocking.destroy)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object = None, *_: object) -> None:
        self._shared.is_closing = True
        await asyncio.to_thread(self.blocking.__exit__, kind)

    def _calls(self) -> _Calls:
        # A close runs on a thread, and a later call must not overtake it.
        if self._shared.is_closing:
            closed = Error("the volume is closed")
            closed.fatal = True
            raise closed
        loop = asyncio.get_running_loop()
        calls: _Calls | None = getattr(self._shared.thread, "calls", None)
        if calls is None or calls.loop is not loop:
            calls = self._shared.by_loop.get(id(loop)) or _Calls(self.blocking._handle, loop)
            self._shared.thread.calls = self._shared.by_loop[id(loop)] = calls
        return calls

    async def _start(
        self,
        start: Callable[..., None],
        arguments: tuple[object, ...],
        read: Callable[[Completion], object],
    ) -> Any:
        calls, context = self._calls(), object()
        call = calls.expect(context, read)
        start(calls.queue, context, *arguments)
        return await calls.result(call)
