# One SCR job deleted another's staged files

Script: `scr-neighbour-deletes-staged.sh`. A model that followed up the other testers' leads found it.

**How it showed.** Two jobs shared a directory. One cleaned all of `.kedge-new`, and the other's checkpoint succeeded with no
files.

**Cause.** Cleaning assumed that the directory was the job's alone, and a missing staged file was taken for one already moved.

**Fix.** The top 24 bits of a token come from the prefix, `KEDGE_STORE` and `KEDGE_JOB`, and a job cleans only its own tokens. A
new checkpoint fails if a staged file is gone. A move is finished after a crash only if each file is staged or already in place.

**Tests.** The script.

**Cost.** Staging that a crash left under release 0.3.0, or under another prefix, is no longer cleaned away.
