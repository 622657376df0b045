# A keeper on a wildcard address went unheard

Status: fixed
Found by: a tester of the operator's fixes

**How it showed.** With `node.bind = "0.0.0.0"`, seats were dialled at secondary addresses. With the nodes stopped beside their keepers, `cell give-up --lost` exited 0.
The fix of [Y60](Y60-give-up-called-a-parked-cell-lost.md) missed this route, and did not bring it. Release 0.7 has it too.

**Cause.** The kernel sent the keeper's answer from the machine's first address, and the asker's connected socket dropped it.

**Fix.** The asker also asks from a socket that takes an answer from any address. It keeps the connected one, which hears of a refusal at once.

**Rejected.** The keeper could answer from the address that was asked, with `IP_PKTINFO`. That takes more code, for each address family. It would pass a stateful firewall on the
operator's machine, which may drop the answer now. That falls under the limit on firewalls.

**Test.** `a_keeper_may_answer_from_another_of_its_addresses`, in `crates/operator/ops/src/asking/parked_sign.rs`.

**Cost.** One more datagram for each attempt. Such a keeper's answer is read only after a third of the timeout.

**What its tester tried.** The first script passes, and `cell give-up` refuses the parked cell. IPv6 and firewalls were not tried.
