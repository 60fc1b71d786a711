# A rank that asked for its neighbour's file got its own

Script: `scr-other-ranks-file.sh`. A model that tested the connectors found it.

**How it showed.** In a checkpoint with no name, rank 0 routed `processor1/field` and was given `processor0/field`.

**Cause.** The guess by a name's last part, which older programs need, came before any look at other ranks' files.

**Fix.** A restore shares the hashes of all ranks' paths, and a name that any rank has is never guessed at.

**Tests.** The script.

**Cost.** Each rank holds 8 bytes for every file of the job.
