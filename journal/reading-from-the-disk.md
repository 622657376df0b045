# Reading from the disk

Up to release 0.7 a boot hashed the host's cache, and [a marker](failed-syncs.md) told it of an earlier failed sync. Segments had no marker, and relied on
dropping their pages after the failure. A tester broke both (Z413): a boot was killed inside its sync, and an `rsync --delete` removed the marker. No rule holds if
it needs something to happen after the failure. So a launch now relies on bytes that it did not write only once it has synced them and read them from the disk.

## How to read the disk

A reviewer failed a file's writeback on Linux 7.3, and tried both ways.

| Setting | Dropping the pages first | A read with `O_DIRECT` |
|---|---|---|
| ext4, XFS or Btrfs | Shows the loss | Shows it |
| The same, while the file is mapped | Hides it | Shows it |
| Compressed Btrfs, or ext4 with `data=journal` | Shows it | Hides it |
| The last, while the file is mapped | Hides it | Hides it |

| Option | Verdict |
|---|---|
| Put segments under the marker too | Anyone can remove a marker. |
| Always drop the pages, and then read directly | It is safe. But it empties the cache at each restart, and after `mv` between disks those pages can be the only copy. |
| **Read directly, and drop the pages unless the kernel promises a direct read** | Chosen. `statx` gives that promise since Linux 6.1. Btrfs is never taken at its word. |

On ext4 and XFS the cache so stays whole, and a log that the disk lacks is written again from it. The tester's second `rsync` now ends with a copy
that boots after a restart. Elsewhere the pages are spared while a marker shows that they are needed, and beside a live owner.

Three cases are left. The table's last row is one. Another is a compressed Btrfs beside a live owner that booted with `--check-later`, where a standby keeps
the pages. And `run --verify` of a program with its own files reads the cache, since the program does the reading. Its real boot reads the disk.

## What it costs

`kv` was restarted five times on a warm cache, twice for each build, on an ext4 that reads 1.4 GB/s. The builds were optimized, and differed only in these fixes.
The machine's load was about 70 on 32 cores, so the figures are rough. They are medians, from the start of `run` to its first line, and from the end of its input to its exit.

| The volume's files | A boot, from the cache | From the disk | A close, from the cache | From the disk |
|---|---|---|---|---|
| One value | 51 and 55 ms | 69 and 57 ms | 6 and 8 ms | 15 and 8 ms |
| 182 MiB of logs and checkpoints | 496 ms (one run) | 672 and 633 ms | 164 ms (one run) | 319 and 316 ms |
| 955 MiB of segments | 200 and 193 ms | 786 and 701 ms | 32 ms | 64 and 32 ms |

So a boot pays one read of its files at the disk's speed, and so does a standby's takeover of a small volume. On a cold cache a small volume's files are read twice.
Appends pay nothing. A program with its own files reads each inherited file twice more in a boot, once from the disk. That was not timed.
