# Journal

One file for each key design decision: the problem, the options and their numbers, what failed, and
why one was chosen. Figures here belong to the commit and the day that they name. The current ones are in
[docs/performance.md](../docs/performance.md).
