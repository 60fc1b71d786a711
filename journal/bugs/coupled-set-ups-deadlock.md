# Ranks that set up in turn deadlock at a relaunch

Script: `test/e2e/set-up/coupled-set-ups-deadlock.sh`. A model found it, as a tester.

**How it shows.** The ice begins its set-up only when the ocean has sent it a result of its own. That runs from cold. After a fault, the launch stands until `KEDGE_REQUIRED_TIMEOUT`, and counts as a crash.

**Cause.** Only a relaunch has a vote, which every rank must join, and a rank that had voted had no way out but an error.

**Fix.** The leader says "compute" once a vote has stood still, with no rank fetching its memo, for 10 s or a quarter of what the set-up took, up to 2 minutes. No two leaders may differ. This one gives up only on a vote in which it has seen a rank vote, so no earlier one had all the votes. A node that hears the verdict reports its ranks as lacking from then on, so no later one has them. `TestAVoteThatStandsStillEndsInCompute` and `TestAVerdictToComputeOutlivesItsLeader` show each half.

A barrier on every launch would have broken such models from cold. A timer in the node cannot take back a vote that the leader may have counted. An entry in the replicated log would do too, but the catalog knows nothing of set-ups.

**Cost.** Such a model waits that long at each relaunch, and recalls nothing. So does one whose ranks come that far apart. If the leader changes while the vote stands, and no rank votes afterwards, the launch still waits for its timeout.
