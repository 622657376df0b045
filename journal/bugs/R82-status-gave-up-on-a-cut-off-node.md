# `status` took a node on slow links for a dark one

Status: fixed
Found by: CI, in `a_leader_whose_links_slow_down_gradually_is_replaced_and_status_blames_it_alone`

**Cause.** `status` had begun to give only 300 ms to a seat that its peers call down. A node on slow links takes 500 ms over its roll call.

**Fix.** It gets 900 ms. So a dark seat again costs `status` about a second, and guided `recover` too. Doing better takes a status that needs no roll call.
