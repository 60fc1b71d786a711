# Calls that could never fit cost a checkpoint

Script: `hopeless-call-deletes-copies.sh`. A model that tested the leader and the nodes saw it by reading, and the script repeats it.

**How it showed.** After a rollback, every call failed with `KEDGE_ENOROOM`. The nodes deleted the only copies of the checkpoint that the rollback had passed over, and nothing was saved in its place.

**Cause.** The skip was reported as a shortage, though it compares the cap with what the job needs, and not with what is in use.

**Fix.** Such a skip names no shortage.

**Test.** The script.

**Cost.** None.
