# A full quota above the job's directory stopped its relaunch

Script: `full-parent-stops-relaunch.sh`. A model that tested [the claim's new place](../fence.md#where-the-claim-lies) found it. It was never released.

**How it showed.** A job's directory had room, and the project's above it had none. After a lost node every restore failed, and the job was given up.

**Cause.** Old ranks looked only in the highest directory, so the claim had to go there.

**Fix.** A rank now looks in each directory from its first output up, and a launch passes over one that has no room. It fails only if none takes the claim.
To look along every output's way was rejected, since [a renewal must stay short](lease-starves-on-slow-fs.md).

**Tests.** The script, and `TestARankIsHeldIfTheTopDirectoryTakesNoClaim`.

**Cost.** A renewal makes two opens for each level. A rank that stood still waits for the leader if any of those directories has changed.
