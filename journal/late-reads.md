# Late reads

## The problem

A read of a large volume can still be on the disk when later calls have ended. Nothing kept track of such reads, and three parts assumed that there were none:
[Z441](bugs/Z441-late-reads-break-three-rules.md).

## What we chose

| Question | Options | Why |
|---|---|---|
| How does a queue watch them? | Give every call a waker. Poll all late reads at each take. **Watch the oldest call, and give a late read its own waker as it leaves the line.** | Calls that need no disk cost what they did. Polling them all is quadratic with thousands in flight. |
| When does a read leave the line? | As it misses the cache. **Once it has its confirmation, and still no data.** | A read that is quicker than the mesh keeps its place. |
| What does `tg_queue_wait` give? | Any call that has ended. **The oldest, as before.** | It is for programs that take their results in order. |
| Who counts them for a close? | The instance, under its lock. **The driver, in an atomic counter.** | Reads take no lock. The instance hears of the count only from a close on, and each read that ends then restarts the close's timeout. |
| Which SQL reads fail after one has timed out? | Those that would wait. **All of that transaction's snapshot.** | The transaction has failed anyway, and its rollback needs no page. A read ahead that times out now counts too, or the same block would be waited for twice. |
