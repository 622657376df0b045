# A request whose head was refused got no error in JSON

Status: fixed

Found by: the tester of the clients. It is in release 0.5.

**How it showed.** 431 and 400 came with an empty body, and 110 short headers got 431.

**Cause.** hyper answers those by itself, with no hook, and allows 100 headers by default.

**Fix.** The stream beneath hyper holds back a refusal that has no body and ends the connection. If hyper then reports a parse error, ours goes out in its place. Only the 16 KiB limit the number of headers.

**Tests.** `a_bad_slow_or_huge_request_is_told_why_and_costs_no_attempt` in `crates/cli/tests/cluster/https/refusals.rs`.

**Cost.** It depends on the form of hyper's answer, which that test checks.

**What its tester tried.** A bad head was refused in JSON after a good request, behind a pipelined one and after `HEAD`, as were bad lengths, bad encodings and a huge path. After a kept-alive HTTP/1.0 request the refusal had no body, since hyper then answers in that version.
That is fixed, with `a_bad_head_after_a_request_in_http_1_0_is_told_why`. HTTP/2's preface gets no answer.
