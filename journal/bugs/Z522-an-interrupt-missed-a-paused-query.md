# `interrupt` missed a query between its batches

Status: fixed
Found by: a tester of the clients and connectors

**How it showed.** Nine of ten interrupts were lost while a program went through a query of over 1 MiB.

**Cause.** Each fetch is a call, and a call begins by clearing the flag.

**Fix.** A call that begins hands a pending interrupt to the paused query, which then fails. The call itself goes on.

**Test.** `an_interrupt_between_two_batches_stops_the_query_and_no_later_call`

**Cost.** None.

**What its tester tried.** Its script passes. An interrupt stops a paused query in a transaction and in a closure, and harms neither the commit nor a later query. Rows that another call had already fetched are still given.
