# After a rollback to a checkpoint of 0.3.0, a name came back from the abandoned run

Scripts: veloc-rollback-to-old-release, veloc-old-release-links, veloc-old-release-lost-links and veloc-rollback-before-upgrade.
A model that reviewed the VeloC fixes wrote the first, for the case that [the fix](veloc-rollback-later-name.md) had left.

**How it showed.** Under 0.3.0, a job's second name began after step 20. Upgraded and rolled back to step 20, it restarted with ocean 20 and statistics 30, and exited with 0 and a wrong sum.

**Cause.** Only tokens told the job's own files in `persistent` from those that it took over, and 0.3.0 wrote none.

**Fix.** A run that starts from a checkpoint with no token sorts the links of the names which that lacks. The agent now tells it when each kept checkpoint was taken, and when the job began.

- A version is the job's own if a checkpoint that it left has it, or if its note has the job's token. The lowest is noted in `.kedge-writers`, since those checkpoints go.
- A link is in doubt if it has no token and is later than the checkpoint that the job went back to, or is younger than the job and ahead of its step. That is noted too. A run that asks for that name is offered nothing, and its checkpoints are refused with both ways on.
- Any other link is offered as before. So is the version of the checkpoint's own step, which belongs to its round.

A job with no token now takes its part of the tokens from the store's name, so it is the same job after a second rollback.

| Rejected | Why |
|---|---|
| Go only by the labels of the checkpoints that the job left. | A slow name's checkpoints are soon deleted, and 0.3.0's labels do not list what is carried. |
| Count a link as the job's own if it was made while the runs that it left went on. | The first fix did so, and [lost a name that was staged in again](veloc-upgrade-staged-in-again.md). |
| Pass over every link that is younger than the checkpoint. | A copy that loses the times would silently lose a name that the job took over and only reads. |

**Tests.** The scripts, which all failed before.

**Cost.** The reply that lists checkpoints is longer, and `kedge list --json` has `clock_ms`. A job of 0.3.0 that took over a name and has not saved it can be refused if the links have lost their times, or if the checkpoints cannot be listed.

**What cannot be told apart.** Suppose that a name counts apart, below the job's step, and the checkpoints of the run that wrote it were lost, or deleted under 0.3.0. Its links and the store are then the same as if the job had taken that name over
and its files had been staged in again, so it is offered. **That is open**, as veloc-old-release-own-counter.

**Closed.** Kedge [asks with `KEDGE_VELOC_ADOPT`](../veloc-versions.md#links-in-persistent), and no longer goes by times or labels. veloc-old-release-own-counter and veloc-old-release-links pass, and veloc-adopts-names covers the setting.
