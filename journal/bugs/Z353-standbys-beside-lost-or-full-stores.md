# Standbys misjudge an owner beside lost or full stores

Status: open
Found by: a SQLAlchemy service with standbys, whose clients checked every answer. No write was lost in either case.

**No takeover.** Of a group of six, the three homes were lost one after another, and each time a spare made a third copy. The owner was then killed, and no standby took over for a minute, until the homes came back.
A takeover needs over half of the group, or two whole zones, to have missed the beats, and a silent store says nothing. The rule cannot simply be relaxed, since the silent three could be cut off together with a working owner.
A boot that is no standby's needs only two zones.

**A needless takeover.** The disks of two of three stores filled under load. Four seconds later a standby claimed the volume, and fenced its owner. It happened once in three such trials.
A store whose write fails ends the volume's links, which probably makes it miss the beats. The store also gave "has failed or has lost files" as its reason, which now names a full disk too.

**The fix to try.** The rule of [Z444](Z444-a-standby-deposes-a-well-owner.md). A lower vote alone deposes well owners, as its model showed. One lost
zone and one stopped spare are enough for the first case.

**Expected to fail.** `known_issue_a_standby_takes_over_from_a_lost_zone_while_a_spare_is_down` and
`known_issue_full_disks_in_two_zones_start_no_takeover`.
