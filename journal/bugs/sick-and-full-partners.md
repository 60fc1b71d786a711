# With one partner sick and the other full, no room was made

**Found by** a model that tested the second round of fixes to the leader, which also proposed the fix. Release 0.3.0 has the bug too.
The first round had removed it, and the fix for `late-rank-costs-checkpoints.sh` brought it back.

**How it showed.** One node of the other rack had a read-only disk, and the other's was full of durable checkpoints. A call with
`KEDGE_REQUIRED` waited for room that never came.

**Cause.** The leader counted the sick partner as one with room, since little of its disk was in use.

**Fix.** A partner whose disk is out of use does not count as having room. Room is still made only if some partner is full.

**Tests.** The script.

**Cost.** The full node gives up copies sooner while its neighbor's disk is sick.
