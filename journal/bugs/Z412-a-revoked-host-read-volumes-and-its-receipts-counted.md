# A revoked host read its group's volumes, and its receipts counted

Status: fixed
Found by: a reader of the known issues. It was then shown on real processes, with a revoked host whose store could not hear the cell.

**How it showed.** After the revocation the third zone was stopped, and writes were still acked, with one true copy. Stores also went on serving the revoked machine, and took the beats of an idle owner there, which is the first half of Z272.

**Cause.** Only cells knew of revocations.

**Fix.** Stores ask a cell for the list each second, and their hosts' briefings have it too. They serve a revoked machine nothing. Beside one, a store gives a receipt only once another zone's store has the same state,
so a thief's receipt adds nothing, for programs of any release. [The design](../stores-and-revocations.md) has the options, and what is left.

**Tests.** `no_write_or_boot_rests_on_a_revoked_stores_receipt`, which catches the planted bug `RevokedStoreCounts`, `a_revoked_machine_reads_nothing_as_a_launch_or_as_a_store`,
`it_learns_every_revocation_and_reads_a_long_list_only_when_that_has_changed`, `any_store_is_told_of_it_even_the_machines_own`, and on real processes `the_stores_cut_off_an_idle_owner_on_a_revoked_host_and_its_standby_takes_over`.

**Cost.** One reading a second for each store, and one new kind of answer that only new stores ask for. A store that starts while the cell is away takes no caller for a second.
Until a revoked host is drained, each write of its group takes one more round trip between stores.

**What its tester tried.** About 1,170 killed launches under load, beside a revoked home or spare and with one other zone failing, lost no write. Beside a revoked host and a store of 0.7, a volume's first write never gets its receipts (Z571).
