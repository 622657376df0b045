# A proxy that was stopped closed its clients in an orderly way

Status: fixed
Found by: a tester of the clients and connectors

**How it showed.** With the mesh paused, SIGTERM to the proxy gave a waiting client the close that meant "synced". The next launch lacked its upload.

**Cause.** The proxy asked for a reset only after an error that it lived to see. The kernel closes a dead process's sockets with a FIN.

**Fix.** A reset is the default for the proxy's local sockets and the gate's sockets to the program. It is lifted once an orderly end has been passed on.

**Test.** `a_proxy_that_is_killed_gives_a_waiting_client_no_orderly_close`

**Cost.** Two system calls for each connection, at each end.

**What its tester tried.** Its script passes. A client's reset in mid-upload reaches the program as a reset, and a last reply of 6 MiB survives the program's exit.
