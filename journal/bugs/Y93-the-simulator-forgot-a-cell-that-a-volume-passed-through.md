# The simulator forgot a cell that a volume had passed through

Status: fixed, in the simulator

Found by: the simulator, at seed 31217665 with shrunk limits, at cf49aad6.

**How it showed.** A program was "neither served nor fenced in the calm".

**Cause.** It had followed its volume to a cell that was then recovered, and its host withheld that news, as P105 allows. The volume moved back before that cell had answered any call for it.
A recovery excuses the owners of its own cell's volumes. But the simulator knew a volume's earlier cells only from their answers.

**Fix.** It also remembers each cell that an answer has sent the volume to. The seed passes at cf49aad6 with that alone.

**Test.** `a_cell_that_a_volume_has_passed_through_is_a_home_though_it_never_answered`, in `lab/sim/src/tests/excuses.rs`.

**Cost.** None. Such an owner was already excused until the volume moved on.
