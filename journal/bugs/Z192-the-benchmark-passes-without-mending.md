# The benchmark can pass though copies do not mend, or standbys depose live owners

Status: fixed. An unmended volume fails the run, a fault takes other hosts in place of those that it passes over, and `passed_over` counts any shortfall.
`three-copies.toml` and `bad-disks.toml` expect no fenced instance.
Found by: a second reading of the benchmark's copies

**How it would show.** A run with copies exits 0 in each of these cases:

- A volume never gets its third copy back, and the workload has no bound on `copies.mend_s`. `Report::failures_of` does not look at `copies.unmended`.
- Standbys depose live owners with no fault behind it. The calls are repeated on the successor, and none of the workloads with copies bounds `fenced`. Only a bound on waits could notice.
- A `host-loss` or `store-tamper` passes over its host, because the group has yet to mend. That is only logged, so the bounds on `takeovers` and `copies` cover fewer hosts than the workload names.

**A fix.** Make `unmended` above 0 a failure, as `mesh.crashes` is. Expect `"fenced" = 0` in `three-copies.toml` and `bad-disks.toml`. Count the hosts that were passed over in the report.
