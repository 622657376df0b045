# A `seekdir` to the start shifts the handle's other marks

Status: fixed
Found by: a tester of the mount's fixes

**How it shows.** A program noted `telldir` at the start of 2,000 names and halfway. After names were added or removed, it went to the first mark, read, and went to the second.
Names that had stayed were then repeated or missed. Release 0.7 does this too.

**Cause.** The kernel sends that `seekdir` just as it sends `rewinddir`. The listing then cut new pages, so the page in an old offset meant another range of names.

**Fix.** A handle keeps its pages until it is closed. When it begins again, it rebuilds its filter, lets its last page reach further, and adds pages for the names beyond that.

**Tests.** `an_offset_keeps_its_place_though_the_listing_goes_back_to_its_start` fails without the fix. `a_listing_that_begins_again_gives_the_names_of_that_moment` guards `rewinddir`.

**Cost.** This was counted, not timed. If one page gains n names while a handle is open, a listing after `rewinddir` walks that page about n / 2,048 times, which is 50 times for 100,000 names.
Pages that have emptied stay too, at one name and one lookup each. A new handle has neither cost.

**What its tester tried.** Its script passed. So did 60 random listings that rewound or went back to their start beside changes of up to 6,000 names, which missed 257 names before the fix.
