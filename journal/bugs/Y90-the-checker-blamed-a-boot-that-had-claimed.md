# The history checker blamed a boot that had rightly claimed

Status: fixed

Found by: the simulator, at 0984f010: seeds 31050932 and 31136022, and with shrunk limits 31024677, 31054233, 31148061 and 31153558. All pass there with this fix alone.

**How it showed.** The checker reported `fenced_by_a_refused_boot`, though no promise had broken (P88).

**Cause.** A boot claimed on a sound disk, and the answer was lost. A clone then claimed and wrote. The first boot asked again, found its disk behind, and ended `stale`.
[The checker](K132-bench-passed-when-a-node-crashed.md) took that refusal to mean that the disk had been bad at the claim.

**Fix.** A refusal counts against a boot only if no later owner had begun a write by then.

**Test.** `a_boot_may_have_claimed_before_a_later_owners_write_made_its_disk_old`, in `lab/check/tests/histories/doctored.rs`.

**Cost.** A wrongful fence goes unseen if a later owner writes before the culprit ends. [X463](X463-the-checker-excused-too-many-refusals.md) narrows that.
