# The gate turned a reset into an orderly close

Status: fixed
Found by: a tester of the mount

**How it showed.** A program took 1 MB of a 20 MB upload, and reset it. In about 33 of 40 uploads the client saw every write succeed, and an orderly end.

**Cause.** The kernel reports a reset once. The gate's write took the report and dropped it, and its read then got 0.

**Fix.** `pass_requests` notes a failed write, and an end of file after it is held as a reset. If the close has left already, the client is reset after a round. The proxy uses the same function, so that it passes on the last replies before a reset.

**Test.** `a_reset_in_the_middle_of_an_upload_stays_a_reset`, and `a_client_that_sends_on_after_the_programs_last_reply_gets_that_and_then_a_reset`

**Cost.** A client that sends on after the program has closed is now reset, as by plain TCP.

**What its tester tried.** Its script passes. Thirteen cases of half-closes, resets, late requests, slow readers and an exit ended as on plain TCP, or delivered more of the reply.
