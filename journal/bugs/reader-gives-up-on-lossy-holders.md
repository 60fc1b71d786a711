# A restore failed beside holders that only lost packets

The fault suite's `grey-two-racks` found it, in one run of many. The cause was read from its message, and that run was not repeated.

**How it showed.** Both holders of a bundle were in lossy racks. A healthy spare got nothing from them for `--restore-wait`, which is 3 s there, and failed the restore.

**Cause.** Promise 4 gives holders behind a bad network 20 times that. Only the choice of a checkpoint waited so long. The reader did not, and neither did the leader once holders dropped out during the read.

**Fix.** While any member is sick for losing packets, the orders say so, and a rank's reader waits 20 times as long. The leader waits as long for a lossy holder that has no session, while its soundings come.

**Tests.** `TestARanksReaderWaitsLongerWhileNodesLosePackets` and `TestNodesHearWhileAnyLosesPackets`. The leader's longer wait has none.

**Cost.** A reader that is cut off for another reason is named that much later, if some rack is lossy at the time. Dead holders still end the restore after one wait.
