# A lost disk passed for a kept one

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** The count passed after a disk was lost under 0.7 and then upgraded, after a restore without hidden files, and after a volume's folder was emptied. A held-back advance then lost the volume.

**Cause.** A directory with volumes and no history counted as kept for ever, and a volume as kept while its folder had its name.

**Fix.** A directory with no history is new, and so is a volume that has lost its label. [The rule](../when-a-volume-has-healed.md) has the options.

**Test.** `a_directory_with_no_history_is_new_though_it_has_volumes`, `a_history_outlasts_a_torn_entry_but_not_its_volumes_files`, and the model's planted bug `NoHistoryCountsAsKept`.

**Cost.** After the stores' upgrade from 0.7, each volume needs one launch or 16,384 writes before `--fewer-than 3` passes.

**What its tester tried.** Its script passes by all three routes. Six stores were upgraded from 0.7 under a writing owner with no failed write, and one launch then cleared each volume, as the manual says.
