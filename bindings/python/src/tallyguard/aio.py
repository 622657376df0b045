"""The volume for `asyncio`. Its calls are those of `tallyguard.Volume`, to be awaited.

A call is made when its method is called, and its coroutine only waits for the mesh. If the volume
refuses a write, the method itself raises. So a success vouches for every write whose method had
returned, even if nobody awaits that one, or its task is cancelled.

Calls that wait together share a sync and a round trip, and none makes the event loop wait for the
disk or the mesh. The exception is a large volume's transaction, or a batch with conditions, since
it reads its keys at once. Await `prefetch` for those keys first.
"""

import asyncio
import os
import struct
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from concurrent.futures import Future
from ctypes import c_void_p
from typing import Any, NoReturn, Self, TypeVar
from weakref import WeakKeyDictionary, WeakValueDictionary, ref

from . import _queue, _volume
from ._aio_sql import Connection
from ._batch import Batch, steps_of
from ._call_order import CallOrder, on_a_thread, result_of
from ._callbacks import Outcome
from ._errors import Error
from ._library import Data, sized
from ._lock import ReentrantLock
from ._queue import Completion, HoldingQueue, Queue
from ._scan import PAGE_KEYS, Page, page_arguments
from ._transaction import Transaction
from ._volume import Usage

__all__ = ["Connection", "Volume"]

Result = TypeVar("Result")
Waiting = Coroutine[Any, Any, Result]
"""It waits for a call that has been made."""


def _counter(completion: Completion) -> object:
    return completion.counter


def _value(completion: Completion) -> object:
    return completion.value.take_if_any()


def _text(completion: Completion) -> object:
    text = completion.value.take_if_any()
    return text and text.decode()


def _page(completion: Completion) -> object:
    return Page(completion.pairs.take(), completion.value.take_if_any())


def _items(completion: Completion) -> object:
    return completion.pairs.take()


def _usage(completion: Completion) -> object:
    fields = completion.value.take_if_any()
    return fields and Usage(*struct.unpack("3Q", fields))


async def _fail(error: Error) -> NoReturn:
    raise error


class _Call:
    """The library knows a call by this object's `id`."""

    __slots__ = ("holder", "read")

    def __init__(self, holder: HoldingQueue, read: Callable[[Completion], object]) -> None:
        self.holder: HoldingQueue | None = holder
        """None once a loop waits for the call."""
        self.read = read

    def __del__(self) -> None:
        if holder := getattr(self, "holder", None):
            holder.forget(self)


class _Calls:
    """The calls that one event loop waits for."""

    def __init__(self, volume: c_void_p, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self._queue = queue = Queue(volume, room=64)
        self._waiting: dict[int, tuple[_Call, asyncio.Future[Any]]] = {}
        reader = self._end_calls
        loop.add_reader(queue.descriptor(), reader)
        # A loop lets go of its readers when it is closed.
        self._reader = ref(reader, lambda _: queue.free())

    def add(self, call: _Call) -> asyncio.Future[Any]:
        assert call.holder, "a coroutine starts once"
        ended = self.loop.create_future()
        self._waiting[id(call)] = call, ended
        call.holder.move(call, self._queue)
        call.holder = None
        return ended

    def _end_calls(self) -> None:
        for completion in self._queue.take():
            call, ended = self._waiting.pop(completion.context)
            # Reading frees the library's memory, so it is done even if nobody waits any more.
            result = call.read(completion)
            if ended.done():
                continue
            if completion.error.code:
                ended.set_exception(completion.exception())
            else:
                ended.set_result(result)


class _Shared:
    """What all the wrappers of one blocking volume have in common."""

    def __init__(self) -> None:
        self.thread = threading.local()
        self.by_loop: WeakValueDictionary[int, _Calls] = WeakValueDictionary()
        """By the loop's `id`, since it must keep no loop alive."""
        self.holder: HoldingQueue | None = None
        self.is_closing = False
        self.order = CallOrder()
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
    """A sorted key-value store, sealed on its host's disk."""

    def __init__(self, volume: _volume.Volume) -> None:
        """Gives an open volume to `asyncio`. Threads may go on using it too."""
        self.blocking = volume
        """The same instance, for threads."""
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

    def transact(self, body: Callable[[Transaction], Result]) -> Waiting[Result]:
        """See `tallyguard.Volume.transact`. `body` is a plain function, and runs at once."""
        call, outcome = _Call(holder := self._holder(), _counter), Outcome()
        holder.start_transact(call, body, outcome)
        return self._wait(call, outcome)

    def put(self, key: Data, value: Data) -> Waiting[int]:
        """Stores a value. Awaiting it gives the write's counter, once it is acked."""
        return self.apply(Batch().put(key, value))

    def delete(self, key: Data) -> Waiting[int]:
        """Removes a key if it is there. Awaiting it gives the write's counter, once it is acked."""
        return self.apply(Batch().delete(key))

    def apply(self, batch: Batch) -> Waiting[int]:
        """Applies the whole batch as one write. Awaiting it gives its counter, or a `Conflict`."""
        call = _Call(holder := self._holder(), _counter)
        holder.start_batch(call, *steps_of(batch))
        return self._wait(call)

    def get(self, key: Data) -> Waiting[bytes | None]:
        """Reads a value, and gives it once the mesh has confirmed this instance."""
        return self._read(_value, _queue.GET, *sized(key))

    def scan(self, prefix: Data = b"") -> Waiting[dict[bytes, bytes]]:
        """See `tallyguard.Volume.scan`."""
        return self._read(_items, _queue.SCAN, *sized(prefix))

    def scan_page(
        self,
        prefix: Data = b"",
        *,
        start: Data = b"",
        end: Data | None = None,
        limit: int = PAGE_KEYS,
    ) -> Waiting[Page]:
        """See `tallyguard.Volume.scan_page`."""
        return self._read(_page, _queue.PAGE, *page_arguments(prefix, start, end, limit))

    async def items(
        self, prefix: Data = b"", *, start: Data = b"", end: Data | None = None
    ) -> AsyncIterator[tuple[bytes, bytes]]:
        """See `tallyguard.Volume.items`."""
        following: Data | None = start
        while following is not None:
            page, following = await self.scan_page(prefix, start=following, end=end)
            for item in page.items():
                yield item

    async def prefetch(self, keys: Iterable[Data]) -> None:
        """See `tallyguard.Volume.prefetch`."""
        await asyncio.to_thread(self.blocking.prefetch, list(keys))

    def usage(self) -> Waiting[Usage]:
        """How full the volume is."""
        return self._read(_usage, _queue.USAGE)

    def attest(self, challenge: Data) -> Waiting[str]:
        """See `tallyguard.Volume.attest`."""
        return self._read(_text, _queue.ATTEST, *sized(challenge))

    def prove(self, challenge: Data) -> Waiting[str]:
        """See `tallyguard.Volume.prove`."""
        return self._read(_text, _queue.PROVE, *sized(challenge))

    def connect(self, database: str, **options: Any) -> Waiting[Connection]:
        """Opens a SQLite database in the volume. For `options`, see `tallyguard.sql.connect`."""
        options |= {"isolation_level": None, "check_same_thread": False}
        order, name = self._shared.order, os.fspath(database)

        def connect() -> Connection:
            return Connection(self.blocking.connect(name, **options), order, name)

        return result_of(order.start(on_a_thread, connect, name))

    def delete_database(self, database: str) -> Waiting[None]:
        """Removes a database, if it is there. No connection may have it open."""
        return self._alone(lambda: self.blocking.delete_database(database), database)

    async def wait_ended(self) -> Error:
        """Waits until the instance ends, and returns why: `Fenced` if a newer one took over."""
        return await self._shared.wait_ended(self.blocking)

    def close(self) -> Waiting[None]:
        """Waits for the calls in flight, SQL too, then erases the library's keys and state."""
        return self._end_with(self.blocking.close)

    def destroy(self) -> Waiting[None]:
        """Retires the volume for ever, and removes its files. No copy will boot again."""
        return self._end_with(self.blocking.destroy)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object = None, *_: object) -> None:
        await self._end_with(lambda: self.blocking.__exit__(kind))

    def _end_with(self, end: Callable[[], None]) -> Waiting[None]:
        self._shared.is_closing = True
        return self._alone(end, None)

    def _alone(self, call: Callable[[], None], database: str | None) -> Waiting[None]:
        return result_of(self._shared.order.start(on_a_thread, call, database, alone=True))

    def _holder(self) -> HoldingQueue:
        shared = self._shared
        # A close runs on a thread, and a later call must not overtake it.
        if shared.is_closing:
            closed = Error("the volume is closed")
            closed.fatal = True
            raise closed
        # A loop's queue cannot be made after a close, which may come before the call is awaited.
        if loop := asyncio._get_running_loop():
            self._calls(loop)
        if shared.holder is None:
            shared.holder = HoldingQueue(self.blocking._handle)
        return shared.holder

    def _calls(self, loop: asyncio.AbstractEventLoop) -> _Calls:
        calls: _Calls | None = getattr(self._shared.thread, "calls", None)
        if calls is None or calls.loop is not loop:
            calls = self._shared.by_loop.get(id(loop)) or _Calls(self.blocking._handle, loop)
            self._shared.thread.calls = self._shared.by_loop[id(loop)] = calls
        return calls

    def _read(
        self, read: Callable[[Completion], object], start: Callable[..., int], *arguments: object
    ) -> Waiting[Any]:
        try:
            call = _Call(holder := self._holder(), read)
            holder.start_read(call, start, *arguments)
        except Error as error:
            # Nothing is lost if nobody sees this.
            return _fail(error)
        return self._wait(call)

    async def _wait(self, call: _Call, outcome: Outcome | None = None) -> Any:
        try:
            ended = self._calls(asyncio.get_running_loop()).add(call)
        except Error as error:
            error.in_doubt = call.read is _counter
            raise
        result = await ended
        return result if outcome is None else outcome.release()
