# `kedge verify` called an unread copy damage

Script: `test/privileged/store/verify-7-after-pause.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** All agents are paused, and one wakes late. `verify` gives 7 for a sound job, and 0 a moment later. This needs no hand-over; that it is what the lead saw is likely, and not proven.

**Cause,** by the finder's reading. control/coordinator/inspect/verify.go:214 makes a finding of a node that went down, and ops/console/verify.go:113 gives 7 for each finding.

**Fix.** A finding says whether its copy was merely out of reach. If those are all, the status is 8.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** `kedge clean` still refuses for either kind.
