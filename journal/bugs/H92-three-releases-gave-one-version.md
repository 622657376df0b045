# Three releases gave one version

Status: fixed

Found by: a tester of the operator's tools

**How it showed.** `--version` and the metrics' `release` label said 0.2.0 for releases 0.2 and 0.3, and for today's code. During an
upgrade, neither told which nodes were done.

**Cause.** The workspace's version was not raised for 0.3.

**Fix.** It is 0.4.0. The archive, the wheel and `pkg-config` take it from there.

**Test.** `todays_binary_gives_another_version_than_release_0_3`, in `crates/cli/tests/cluster/upgrade`.

**Cost.** None.
