# Stores drowned a slow cell in reads

Status: fixed
Found by: a fleet of 40,000 programs with copies, which took 60 and 100 s to boot on separate machines

**Cause.** A boot makes its six stores read the head about 22 times in all. A store made a new request for a read after 200 ms, and again at doubling pauses, and a late request gave up its place in the store's window.
Relays could not tell those requests for repeats. So once the cell's queue was longer than 200 ms, 2,000 stores kept it long, and most of its answers were to reads that had been answered already.

**Fix.** A read has one request at a time, which keeps its place until it is answered or turned away. Meanwhile the store repeats the same envelope, which its agent passes on only if the first is lost.
The window starts at 4, grows to 32 while answers are prompt, and shrinks when they queue.

**Test.** `a_slow_cell_is_sent_each_read_once_and_only_a_few_at_a_time`. [The journal](../copies-at-scale.md#the-boot-storm-with-copies) has the runs.
