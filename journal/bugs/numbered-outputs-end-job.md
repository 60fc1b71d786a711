# Outputs with numbers in their names were taken for those ranks' own

Script: `numbered-outputs-end-job.sh`. A model that tested the second round of fixes to `kedge run` found it. It came with [the rule for a rank's own output](rank-ahead-in-output.md), and was never released.

**How it showed.** Rank 0 appended to `probe1.txt` and `probe2.txt` after ranks 1 and 2 had begun the set. No set was saved, and the job was given up.

**Cause.** Two names that differed by two ranks' numbers counted as proof that each rank wrote its own.

**Fix.** The number counts as the writer's only if every rank that began the set on that node has such an output.

**Tests.** The script. `rank-ahead-in-output.sh` shows that the rule still holds for a log of each rank.

**Cost.** Where only some ranks keep a log, the names do not show the writer, and [other facts](rank-ahead-in-output.md) must.
