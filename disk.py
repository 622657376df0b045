import os, mmap, time, multiprocessing as mp
def run(a):
    i, size, mode, at = a
    fd = os.open(f"disk{i}", os.O_RDWR | os.O_CREAT | os.O_DIRECT); b = memoryview(mmap.mmap(-1, 8 << 20)); b[:] = os.urandom(8 << 20)
    os.pwrite(fd, b, 0); os.fsync(fd); time.sleep(max(0, at - time.time())); w, s, o = [], [], 0
    while time.time() < at + .3:
        t0 = time.time(); os.pwritev(fd, [b[:size]], o, os.RWF_DSYNC * mode); t1 = time.time()
        if not mode: os.fdatasync(fd)
        w.append(t1 - t0); s.append(time.time() - t1); o = (o + size) % (7 << 20)
    os.remove(f"disk{i}")
    return f"{sum(w) / len(w) * 1e6:.0f}+{sum(s) / len(s) * 1e6:.0f}"
for n in 1, 3, 5:
    print(n, [(size >> 10, mode, mp.Pool(n).map(run, [(i, size, mode, time.time() + .25) for i in range(n)], 1)[0]) for size, mode in [(8192, 0), (8192, 1), (49152, 0), (262144, 0)]])
