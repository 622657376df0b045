# Checking every answer at full load

A run counts only if every answer was right, and the full load is 12 million writes in 30 seconds. A history of those is about
2 GB of JSON, and half an hour of them is 120 GB.

## Options

| Option | For | Against |
|---|---|---|
| Record everything, and run `check` afterwards | One checker | Memory and disk grow with the run, and the soak is impossible |
| Record every Nth volume only | Cheap | Most answers go unchecked |
| Check as the answers come, and record a sample too | Bounded: a tag for each key, and the calls in flight | A second checker |

We took the third. The second checker turned out to be a gain: the two share no logic, and every test of the benchmark runs both on
the same calls. In a profile of the fleet the online checks were about 6% of its CPU.

## What makes it hard

Answers do not come in the order of the events. A paused owner hears of an ack 30 seconds after its successor has booted, and racing
clones hear of their claims in any order. So a boot cannot just be compared with "the acked state". It finds the latest point in its
predecessor's writes that matches what it shows, and leaves that point behind as a limit. Any later ack beyond the limit is a lost write.

A boot's content is read without waiting for the mesh to confirm the read. A clone may be fenced a moment after its claim, and a
confirmed scan would then leave a successful boot with nothing to check.

## A fleet machine that loses power

A history line is written when its call ends. After a power cut, the writes in flight are in no file, and those that landed look made up.

- Deriving each value from the seed and the write's number would need no log, but the checker would have to replay every instance
  since the volume was made, and would be trusting the counter that it is meant to check.
- Writing the history ahead needs two JSON lines a call, and a third format to pair them again.
- **Chosen:** the checker already learns everything through one stream of events, so that stream is written ahead, before a thread
  sends anything. Resuming replays it into the same checker, which also writes the history again from the start.

A resumed run repeats the seed's calls. With the same values, a write lost in the cut could be hidden by its repeat, so values are
mixed with the journal's length.

## Showing that the checks can fail

Unit tests tell each honest story, and then the same story with one lie. With real processes, a test resumes on an old disk (one broken
promise, one unbootable volume), resumes with an old journal (the later writes look made up, to both checkers), and restarts a majority
of the nodes (every volume unbootable, no broken promise).

## A wrong guess

Programs were first dealt to cells by their number. With two cells and two zones, that put all of a cell's hosts in one zone, and
when the leader was there too, `zone_rtt_ms` delayed nobody. A test that expects the delay failed on some runs. Each host's programs
are now dealt over all cells.
