# The write's wait on separate machines

## The questions

At Keyhold's load on [separate machines](ten-cell-fleet.md#after-the-last-changes), one cell was no quicker than release 0.4, though it is much quicker on one machine. One machine cannot show why, since its packets cost little and take no time.

1. In which stages does a write wait longer than in the skeleton, and which rule wins that time back? Five machines run the cell and sixteen the fleet, as before. Settings change within a run.
2. With that rule and scattered probes, is the p99 of ten cells within 1.25 times one cell's? Do a zone's power cut and a cell's recovery still go well? That takes 106 machines, once.
