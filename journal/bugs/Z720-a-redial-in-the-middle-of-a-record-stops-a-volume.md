# A redial in the middle of a record stopped a volume

Status: fixed
Found by: the fixer of Z443, in a burst on a slower link than its script's

**How it showed.** 300 programs each put 1 MB over 100 Mbit/s, and some links broke meanwhile. One volume still took no write 150 s after the link had gone idle.
That was one run of three. By the code, release 0.7 has it too, for records of over 1 MiB. Small pieces made it likelier.

**Cause.** A new link begins the record again. A store that writes over bytes of its log reads that log afresh, and its index keeps only whole records. So it
forgot the pieces that it had just taken, and the next one lay past a gap. No peer could fill that gap, and the owner saw no reason to send them again.

**Fix.** The store reads the log afresh only once the record is whole. It can still do so for other reasons, and a store of 0.7 does as before. So an owner that
lacks two zones dials again if a store has taken part of the record and then nothing for 5 s. That time doubles, so a very slow disk still gets to the end.

**Tests.** `a_record_that_a_new_link_begins_again_gets_its_receipts`, `only_a_store_that_stops_in_the_middle_of_a_record_is_sent_it_again_and_ever_more_seldom`

**Cost.** Beside stores of 0.7, a long write whose link breaks takes 5 s more.

**What failed.** On paper, a first piece of one byte that makes a store of 0.7 forget on purpose. It helps only if the owner knows whether that store has
any of the record, and an answer can be lost with its link.

**What its tester tried.** About 50 rounds of writes of up to 1 MB ran over breaking links, with stores killed and wiped, and with programs or stores of 0.7 in three mixes. After each, a power cut's image of one store had every acked write. SQL transactions of up to 64 MB passed cuts, kills and pauses. Writes stop while every link breaks before one checkpoint has passed, as the journal leads one to expect.
