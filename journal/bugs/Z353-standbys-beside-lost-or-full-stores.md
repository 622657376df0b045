# Standbys misjudge an owner beside lost or full stores

Status: fixed
Found by: a SQLAlchemy service with standbys, whose clients checked every answer. No write was lost in either case.

**No takeover.** Of a group of six, the three homes were lost one after another, and each time a spare made a third copy. The owner was then killed, and no standby took over for a minute, until the homes came back.
A takeover needed over half of the group, or two whole zones, to have missed the beats, and a silent store says nothing. No count of stores can mend that, since the silent three could be cut off together with a working owner.
A boot that is no standby's needs only two zones.

**A needless takeover.** The disks of two of three stores filled under load. Four seconds later a standby claimed the volume, and fenced its owner. It happened once in three such trials.
A store whose write fails ends the volume's links, which probably makes it miss the beats. The store also gave "has failed or has lost files" as its reason, which now names a full disk too.

**Fix.** Under [the rule for takeovers](../takeovers.md), two zones' stores are enough, and the standby watches the head for 3 s if the silent ones could
serve the owner. So it does if its own links to two zones have just been down, as when full stores end them. A store that ends a volume's links also
gives the owner 2 s more. A lower vote alone deposes well owners, as the model shows.

**Tests.** `a_standby_takes_over_from_a_lost_zone_while_a_spare_is_down`, `and_after_the_stores_of_all_three_homes_were_lost_in_turn`,
`full_disks_in_two_zones_start_no_takeover`, and `an_idle_owner_that_is_cut_off_with_a_stand_in_keeps_its_place_by_writing`, which catches the planted
bugs `SilenceIsProof` and `OwnerNeverDefends`.

**Cost.** While stores in two zones are down, even two spares, every idle owner of the group writes an empty record of 126 bytes each 750 ms.

**What the tester of its fix in 0.8 tried.** A dead host's volume acked again in 0.8 to 1.5 s, beside spares that stood in, had left, or were wiped, frozen or full, and in about 4 s if another zone's store was down or had a dead disk. Beside stores of 0.7, a standby that had once found the spares empty never took over (Z810).
