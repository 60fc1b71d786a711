# An ensemble believed another user's log

Script: `test/privileged/access/ensemble-trusts-strangers-log.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `--ensemble` accepts a directory that another user owns. That user's log entries make the owner's job run on hosts that are not among its `--hosts`, with status 0. By the code, those names reach `--shell` without the check for a leading dash.

**Cause,** by the finder's reading. internal/launch/member.go:68 has no `CheckOwn`; ensemble/state.go:83 takes any entry's hosts.

**Fix.** A member makes an empty file in each of the two directories that it reads, and checks the way to it as the way to a store's secret is checked. It also refuses any node that is not among its own hosts, whatever the log says.

**Cost.** Two small files in the directory.
