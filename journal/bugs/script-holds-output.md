# A line of a script that holds the output goes to a former file

A model found it in 0.5.0, on the real programs.

**How it showed.** A script's last line goes into `NAME.kedge-old`, with no word.

**Cause.** Without `kedge run`, a script on another machine that holds the file looks just like a rank on a lost node.

**Fix.** A finished output has no ranks to shut out, so whoever can still write to it would lose lines. Without `kedge run`, a restore now asks the kernel for a read lease on it, and is refused if some process has it open for writing. That sees through containers. On a network file system a refused lease may have other reasons, so there the holder must also show in `/proc`. Before, only the rank's ancestors were seen, which misses even the batch script on its own node under `srun`.

| Another way | Why not |
|---|---|
| Finish the second run in the old inode | It would also serve a rank that has closed Kedge and frozen before its last line, and change a user's hard link. |
| Refuse every restore without `kedge run` | It would stop all jobs that launch themselves, which the manual shows. |

[Earlier looks](../outputs-former-files.md) list more.

**Test.** `test/privileged/outputs/script-holds-output.sh` failed before the fix. It uses one kernel.

**Cost** (reasoned). One lease for each output at a start by hand, and a pass over `/proc` where leases are not granted. A rank that has closed Kedge, and is frozen on this machine with the file open, must be ended first.

**What remains.** A script on a machine with none of the output's ranks is still not seen. Until it writes, which is after Kedge's last process has gone, the run is the same as one with no holder. Its line is kept, in `NAME.kedge-old`.

That is [an open bug of its own](remote-script-holds-output.md).
