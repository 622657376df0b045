# A cell lost its majority, though only a minority was ever down

Status: fixed
Found by: release 0.5's 500,000 simulator seeds, from 7,000,000

**How it showed.** In seed 7150734 a host withheld its keeper's messages. Its node sent `Forget` and parked, and its successor, a voter, parked too. The keeper then held no voter's baton. In seed 7240696 the simulated operator stopped a launch that awaited its baton.

**Cause.** The old `Forget` came after the successor's `Park`, on another link, and erased every baton that it did not list. A real keeper has a thread for each link, so nothing orders them there either. The second seed is [W20](W20-a-stalled-keeper-lost-its-baton.md), without the second that a real node waits.

**Fix.** [`Forget` concerns only the members and hops that were kept when its link was made](../hand-over.md). That is in the keeper, so it holds once the keepers of 0.5 have been restarted.

**Test.** `a_late_order_to_forget_spares_the_baton_of_a_later_launch`, in `lab/sim/src/tests/parking/hand_overs.rs`, and the model. The seeds replay only on their own commit.

**Cost.** A needless baton may stay until the seat's next launch.
