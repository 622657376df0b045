# The benchmark called three copies in two zones mended

Status: fixed
Found by: a tester of the benchmark

**How it showed.** A zone was away for 15 s, and the report said "mended within 2.7 s". Release 0.7 said 15.4 s. The volume was never audited again, so a run would have
passed even if the returning zone had never got its copies. Its group was also free for a fault in a second zone.

**Cause.** Both audits, of modelled stores and of real ones, counted whole stores and not zones. That came to the same while spares waited 30 s. Since 7db6d3b0 an owner calls the
other zones' spares within a second, which gives four copies in two zones. The cluster tests' `await_copies` took three copies in two zones for three as well.

**Fix.** All three count the zones that have a whole copy. The stores' `volumes_short_of_copies`, its alert, `volume copies --fewer-than` and the simulator already did.

**Figures that mean something else.** A lost zone's `mend_s` that was measured between 7db6d3b0 and this fix is the time until spares stood in, and not until that zone had its copies.
Earlier figures for a zone that was away for over 30 s have the same flaw, as `zone-loss.toml`'s 33 s shows, whose zone is away for 40. A lost host's figure in that span may be too low,
since another zone's spare could count before its own zone's.

**Tests.** `spares_in_the_other_zones_do_not_mend_a_lost_zone` and `nor_do_they_with_real_stores`.

**Cost.** A lost zone's `mend_s` now includes all the time that it was away.

**What its tester tried.** Found by reading the benchmark's audit, and shown in 3 of 3 runs: with a zone away for 15 s it reports every volume mended in under 4 s. Release 0.7, and a run with no spares, report 15.4 s.

**What its tester tried.** With a zone away for 15 s, the benchmark said 15.3 s. Only modelled disks were tried.
