# The simulator struck a minority of a cell that had not healed

Status: fixed

Found by: shrunk seed 40405105 of the simulator, at a8361b0

**How it showed.** "Volume 0 does not boot in the calm", in one shrunk seed of about 17,000.

**Cause.** The check was wrong. A host ran a second launch of its voter, and killed it 1 ms before the calm. The leader's view hides a joiner on a
voter's seat, so 9 ms later the cell counted as healed, and the simulator stalled a second host's disk for good. The leader then gave the first seat's vote to the dead
launch, whose death its peers had not yet reported. So two hosts of three had failed, and the cell rightly waited for that disk.

**Fix.** A cell has healed only once its leader has no dead member, joiners included. That asks more of the cell than before, within the same time.

**Test.** At a8361b0 the seed fails without this change, and passes with it. It is not a test of the project, since any change gives it another course.
`a_cell_has_not_healed_until_a_dead_joiner_on_a_voters_seat_is_gone`, in `lab/sim/src/calm.rs`, forces the case, and fails with the old check.

**Cost.** None.
