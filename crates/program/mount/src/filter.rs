//! The system calls that lead out of an enclosure's namespaces, or leave something behind there.

use libc::*;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};
use std::collections::BTreeMap;

/// A user's keyring would outlast the launch, and the next with that user could read it. A ring makes
/// sockets that the filter does not see. A user namespace would let the program mount over its root,
/// and the filter cannot see whether `clone3` asks for one.
const REFUSED: [c_long; 6] =
    [SYS_add_key, SYS_keyctl, SYS_request_key, SYS_io_uring_setup, SYS_unshare, SYS_clone3];
/// Others, such as those that lead to a hypervisor, belong to no network namespace.
const SOCKET_FAMILIES: [c_int; 4] = [AF_UNIX, AF_INET, AF_INET6, AF_NETLINK];

/// Binds this thread, and all that it starts, for good.
pub fn apply() -> Result<(), seccompiler::Error> {
    let first_is =
        |how, value: c_int| SeccompCondition::new(0, SeccompCmpArgLen::Dword, how, value as u64);
    let other_family = SOCKET_FAMILIES.into_iter().map(|family| first_is(SeccompCmpOp::Ne, family));
    let new_user = first_is(SeccompCmpOp::MaskedEq(CLONE_NEWUSER as u64), CLONE_NEWUSER)?;
    let mut calls = BTreeMap::from(REFUSED.map(|call| (call, Vec::new())));
    calls.insert(SYS_socket, vec![SeccompRule::new(other_family.collect::<Result<_, _>>()?)?]);
    calls.insert(SYS_clone, vec![SeccompRule::new(vec![new_user])?]);
    // Libraries take this to mean an old kernel, and fall back, as from `clone3` to `clone`.
    let (refusal, arch) = (SeccompAction::Errno(ENOSYS as u32), std::env::consts::ARCH.try_into()?);
    let filter: BpfProgram =
        SeccompFilter::new(calls, SeccompAction::Allow, refusal, arch)?.try_into()?;
    seccompiler::apply_filter(&filter)
}
