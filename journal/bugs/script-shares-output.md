# A script's lines were lost from an output that a rank held open too

Scripts: `script-shares-output.sh` and `wrapper-shares-output.sh`. The model that fixed [a like bug](piped-output-lost.md) named it as a limit, and the scripts confirmed it. It was never released.

**How it showed.** A job script and a rank both had `history` open. After a lost node the job ended with 0, but the script's last line was in no file.

**Cause.** The restore put a copy in the file's place because the rank held it, and the script went on writing to the old one.

**Fix.** No copy is made of a file that a script has open. A rank looks at the processes of its own machine. `kedge run` looks at its own, and passes hashes of the paths in `KEDGE_SCRIPT_FILES`.
A script that is itself the launcher has yet to start then, so each of its sruns looks again. Under one that uses `mpirun`, no protected output is copied. In all these cases [the lease](../fence.md) keeps old ranks out.

Dropping the copy altogether was rejected. It alone stops what an NFS client had cached when it was cut off, and the writes of a watched program.

**Tests.** The scripts.

**Cost.** A launch after a lost node reads `/proc`. A file that is not copied has only the lease to guard it.

**Since then.** [Each run has its own file](../a-file-for-each-run.md), so no script can keep an output open through a restore. [Such a job is refused](../outputs-second-look.md#scripts-that-hold-the-output), as `script-shares-output.sh` and `wrapper-shares-output.sh` check.
