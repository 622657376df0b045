# A reload dropped a working link for a name with no address

Status: fixed
Found by: the tester of the public interface

**How it showed.** A gateway's number was changed to its name during an outage of DNS. The agent left the gateway, and writes failed.

**Cause.** A reload compared the addresses' texts, and removed at once what was no longer listed.

**Fix.** Until a new name has an address, its seat keeps the old one, and the old gateways stay. Other changes take effect.

**Test.** `a_name_with_no_address_displaces_nothing_and_holds_up_no_other_change`, in `crates/cli/src/commands/relay/following.rs`.

**Cost.** While a gateway's name is mistyped, no gateway is removed. The relay warns of that.

**Rejected, on paper.** Refusing the whole reload. One such name would keep a new cell out.

**What the tester of the last fix tried.** The first script passes. Other changes of addresses were only read.
