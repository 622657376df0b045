# The SDK without a runtime

## The problem

The same code must serve a program with one volume and a plain `main`, a benchmark with 120,000 volumes in one process, and a simulator that
replays a million seeds. A custody program should also not have to put an async runtime in its enclave.

## Options

| Option | Verdict |
|---|---|
| A thread for each volume | A machine allows 32,768. Not built |
| A tokio task for each volume, behind a channel | Ties every program to tokio, whose 1 ms timers cannot model a 0.3 ms sync, and adds two hand-overs to a call. Not built |
| A bare state machine | Right for the simulator, and a chore for everyone else |
| **The state machine behind a mutex, with a disk and a link that call back** | Chosen. Whoever brings an input steps the machine, and does what it asks after unlocking |

## What it costs

`cargo bench -p tallyguard-sdk`: 20,000 volumes on one thread of a shared machine, with the mesh's time left out. Three runs.

| What | Cost |
|---|---|
| An open, empty volume | 3.8 KiB |
| Idle after one write | 5.0 KiB |
| Idle with 9.5 KiB of data, after many writes | 18.1 KiB |
| A write, and a confirmed read, spread over 200 volumes | 2.4 to 2.9 µs, and 1.1 to 1.3 µs |
| The same, spread evenly over all 20,000 | 5.2 to 6.9 µs, and 3.8 to 5.8 µs |

The aim was 2 µs a write. The work is near that, and a third of it is by estimate BLAKE3, for the chain and two MACs. The rest, on a cold volume, is cache misses: the
profile is flat, with the page search on top. Pages of 2 KiB were no faster on warm volumes (2.5 against 2.2 µs).

## Details that took thought

- **Calls are eager.** A lazy future would make the order of writes depend on the executor, and would have to own its key and value. Here the call is made before the method
  returns, the closure can borrow, and the future is only a ticket. Dropping it therefore cancels nothing, which is true of a write in any case.
- **No clock, only ticks.** A volume asks for one tick, 100 ms ahead, while something waits. With one fixed delay, a host's timer for 120,000 volumes is a queue. An
  instance that was paused for 30 s sees one tick, so it asks the mesh and learns that it is fenced, instead of timing out.
- **The handshake is outside the state machine**, which only says "greet this cell". Noise draws its own randomness, and at about 1 ms a boot the simulator could not afford it.
- **An append includes its sync.** The SDK never wants one without the other, and a disk that cannot be asked for them apart cannot be asked in the wrong order.
- **Wiping is by `fill` and a barrier.** `Zeroizing<Vec<u8>>` stores a byte at a time, and a checkpoint drops up to 256 MiB of pages under the lock. Wiping is still best
  effort: `ring` does not erase its key schedule, and a buffer that grows can leave a copy behind. What stops a fenced instance is that no call succeeds.
