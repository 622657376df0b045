"""Median/mean us for ways to append and sync."""
import os, mmap, time, tempfile, collections
from statistics import median, mean
buf = mmap.mmap(-1, 1 << 20); buf.write(os.urandom(1 << 20)); view = memoryview(buf); zeros = bytes(1 << 20)
for size, n in ((4096, 200), (16384, 100), (53248, 60), (204800, 30), (1 << 20, 8)):
    rows = collections.defaultdict(list)
    for way in "grow zeros over dgrow dalloc dover dsync".split() * 4:
        fd, path = tempfile.mkstemp(); os.close(fd)
        fd, length = os.open(path, os.O_RDWR | (os.O_DIRECT if way[0] == "d" else 0) | (os.O_DSYNC if way == "dsync" else 0)), 0
        if way == "dalloc": os.posix_fallocate(fd, 0, n * size)
        if way in ("over", "dover", "dsync"):
            for i in range(n): os.pwrite(fd, view[:size], i * size)
        os.fsync(fd)
        for i in range(n):
            time.sleep(.0003); t = time.perf_counter(); os.pwrite(fd, view[:size], i * size); end = (i + 1) * size
            if way == "zeros" and end > length: length = end + os.pwrite(fd, memoryview(zeros)[:max(end, 49152)], end)
            if way != "dsync": os.fdatasync(fd)
            rows[way].append((time.perf_counter() - t) * 1e6)
        os.close(fd); os.remove(path)
    print(size, *(f"{w} {median(r):.0f}/{mean(r):.0f}" for w, r in rows.items()))
rows = collections.defaultdict(list)
for way in ("whole", "paged", "dropped") * 4:
    fd, path = tempfile.mkstemp()
    for at in range(0, 1 << 20, 4096 if way == "paged" else 1 << 20): os.pwrite(fd, zeros[:4096] if way == "paged" else zeros, at)
    os.fsync(fd)
    if way == "dropped": os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
    for i in range(200):
        time.sleep(.0003); t = time.perf_counter(); os.pwrite(fd, view[:3000], i * 3000); m = time.perf_counter(); os.fdatasync(fd)
        rows[way].append((time.perf_counter() - t) * 1e6); rows[way + "-write"].append((m - t) * 1e6)
    os.close(fd); os.remove(path)
print("3000 over zeros:", *(f"{w} {median(r):.0f}" for w, r in rows.items()))
