# `status` took a node on slow links for a dark one

Status: fixed
Found by: CI, in `a_leader_whose_links_slow_down_gradually_is_replaced_and_status_blames_it_alone`

**Cause.** `status` had begun to give only 300 ms to a seat that its peers call down. A node on slow links takes 500 ms over its roll call.

**Fix.** At first every such seat got 900 ms, so a dark one cost `status` and guided `recover` a second. Now it is also asked about
parking, which needs no roll call. It gets the 900 ms only if it answers that within 250 ms. Beside two dark seats both commands take 0.35 s.
