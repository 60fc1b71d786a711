# kedge_layout_changed misses a dropped block (still open)

Script: clients/layout-changed-dropped-block. A model that tested the client libraries found it.

**How it shows.** A rank saved two blocks of an array and resumes with one. The call gives 0. No data is at risk, since checkpoints are refused until the other block is restored or unprotected.

**Cause.** The answer is whether any rank had to be given other blocks than its shard has, and a subset needs only the shard.

**Why it is open.** Treating a subset as another layout is a change of one line, and was rejected. A program that restores its blocks in several steps would count as resharded for good,
which relaxes the check for unrestored regions. It would also fail if any other rank had a plain region. A right fix needs a flag of its own in the nodes' reports and the leader's verdict.
