# A spare was called while every disk was slow

Status: fixed
Found by: the simulator, once the fix of Z910 had shifted its draws

**How it showed.** `no_spare_is_called_while_every_disk_is_slow` failed at one of its twelve seeds. Over 300 seeds it failed in 23 with that fix, and in 15 with its messages left out. A spare then copies the volume, and adds to an overload.

**Cause.** Between two records each store took back its word that it was slow. At the next they said it again, moments apart. A tick that fell between the owner's own store and the others found two zones that kept up.

**Fix.** A store keeps up only if it was not late at the tick before either.

**Test.** That test, unchanged. It passed at all 300 seeds.

**Cost.** A call that rests on a store which has just caught up comes a quarter of a second later.

**What its tester tried.** It was only read, and nothing was found.
