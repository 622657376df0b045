# A test of forgers failed on a slow machine

Status: fixed
Found by: two runs of the tests on an overloaded machine

**How it showed.** `forgers_among_the_nodes_and_gateways_are_soon_sent_next_to_nothing` counted 64 envelopes at its forgers, against a limit of 60.

**Cause.** A link that says "busy" is tried again every 2 s, by design, so the count grows with time. With the 600 writes paced to take 3, 10 and 25 s,
it was 14, 24 and 45. The limit thus asserted that they end within 35 s. The run that failed did not record its time, so this is the likely cause and no more.

**Fix.** The limit is the same for the first 10 s, and then rises at that rate. A failure now gives the time.
A second reader capped the rise at 130 s. Without that, a relay that lost a second to a forger on every write would have passed.
