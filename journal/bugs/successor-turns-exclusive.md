# From Slurm 26.05, a successor asks for whole nodes

Script: `test/privileged/slurm/successor-turns-exclusive.sh`. A model found it.

**How it showed.** From Slurm 26.05, the successor of a job that shares its nodes is submitted with `--exclusive`. On 26.05.7 the first job had one CPU of each node, and its successor all four. The script imitates that version's answer.

**Cause.** `requestFrom` reads `OverSubscribe=NO` as exclusive. Slurm 26.05 shows that for an ordinary job too, and has a field `Exclusive`.

**Fix.** Where `scontrol show job` has the field `Exclusive`, that decides. The names of its values were checked against Slurm's source, and the script imitates both commands. It was not run on a real 26.05 again.
