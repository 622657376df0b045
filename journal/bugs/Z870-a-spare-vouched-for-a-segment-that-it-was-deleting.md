# A spare vouched for a segment that it was deleting

Status: fixed
Found by: a tester of the quick spares. Release 0.7 has it too.

**How it showed.** A spare left while it had a segment that no record listed yet. Its disk took 42 s to remove that file, and meanwhile the spare stood in again and was sent the segment anew.
The late removal took the new file, and the spare went on giving receipts. Five writes were acked with that segment on one host, and the loss of that host's disk lost the volume.

**Cause.** A store's disk jobs overtake each other. Fetches waited for an outstanding removal, but the owner's appends did not.

**Fix.** A store keeps the names that its removal takes, in a sweep too, and writes none of them until it has ended. Other appends do not wait, so it costs a calm write nothing.

**Test.** `a_spare_that_is_called_while_it_deletes_its_copy_keeps_what_it_is_sent_again`, which catches the planted bug `StoreWritesWhatItIsRemoving`.

**What its tester tried.** New, and in 0.7 too. A spare that is called again during a slow removal loses a segment that the owner sent again, gives receipts without it, and one lost disk then loses the volume.

**What its tester tried.** Its script passes: the spare kept the segment, and the volume outlived the lost disk. Reading found no other route, since a spare leaves, and a closed volume opens again, only with no job outstanding.
