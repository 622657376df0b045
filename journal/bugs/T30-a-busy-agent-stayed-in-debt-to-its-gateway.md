# A busy agent stayed in debt to its gateway

Status: fixed
Found by: the first run of `ten-cells.toml` on separate machines. Two writes failed with no fault, and 835 while a zone lost power.

**How it showed.** On the few machines with the hottest programs, those programs waited 3 to 10 s, long after a hiccup had ended. Their cells served all others in 15 ms.

**Cause.** An agent counts the requests that a gateway has not answered, so as not to be muted. Prompt replies raised its limit without bound, to twice its rate. At 80,000 requests a second,
a hiccup of 50 ms filled the 4,096 places that a gateway gives it for one cell, and it went on sending what could only be refused. That debt fell by just 200 a second.
As soon as the rate dipped, the limit fell below the debt, which lowered the rate again. A program's second request in flight then waited for the trickle, of two a second.

**Fix.** The limit stays within those places, so the rest waits at the agent. And replies pay the debt off as they do at the gateway, whose account the agent had copied only in part.
The tests are `a_busy_agent_queues_no_more_at_a_gateway_than_that_has_room_for` and `refusals_that_replies_have_paid_for_do_not_hold_an_agent_back_later`.
