# A copied SCR run wrote into the first job's directory

Script: `scr-copied-run-symlinked-prefix.sh`. A model that tested the connectors found it.

**How it showed.** `SCR_PREFIX` went through a symbolic link. A copy of the run restarted from stale files, and replaced the first
job's final ones.

**Cause.** Files were compared with the prefix by spelling, so they were stored under absolute paths. A missed route then fell
back to whatever lay at the asked path.

**Fix.** A path is below the prefix if one of its directories is the same inode. Absolute keys that release 0.3.0 stored are still
found. A path that the checkpoint lacks is handed out only if it [looks like input](scr-restart-routes-input.md).

**Tests.** The script. A checkpoint that 0.3.0 wrote through a link was also restarted once with the two installs.

**Cost.** A path outside the prefix costs a `stat` for each of its directories. A copy of a run whose checkpoint 0.3.0 wrote
through a link cannot restart from it elsewhere, and says that it could not read it.
