# Two ranks asked for relaunches in turn

Script: `test/e2e/outputs/empty-outputs-relaunch-for-ever.sh`. A model found it because `anew-of-gone-rank-bars-restore.sh` failed now and then.

**How it showed.** Both outputs had no rows at the checkpoint. After one crash, the job was launched about 30 times, each time because the other rank's file had begun with rows.

**Cause.** A launch's file begins as [a copy of the spare](../seeding-a-launchs-file.md), and a checkpoint call fills the spare even if it fails. While one rank asked for a relaunch, the other made such a call, and so spoilt its next copy.

**Fix.** If a rank has asked for the relaunch, and the job has the same checkpoint, an output whose restore had no rows begins with none.

**Cost.** None. If the restore has rows after all, it still fails and asks for another launch.
