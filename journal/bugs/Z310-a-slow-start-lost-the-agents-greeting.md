# A slow start lost the agent's greeting

Status: fixed
Found by: `an_idle_program_follows_its_volume_out_of_a_drained_cell`, which failed in 2 runs of 60 on a crowded machine

**How it showed.** An idle program never followed its volume out of a drained cell. Its socket had received the hint, and it had sent nothing since.

**Cause.** The link connected as soon as it was made. If the agent's greeting came before the volume had been put together, nobody took it. The program then knew of no other cell, and so had no reason to look.

**Fix.** A link connects at its first envelope.

**Test.** `the_agents_greeting_cannot_come_before_the_volume_listens`
