# A chain's successor on n11 takes itself for being on n1, and fails

A model found it, on the real programs at 02dcd426. Its class is PROMISE, and its trigger is unusual. It is a regression of 7490fafb; release 0.5.0 hands the job over.

**Promise.** A chain's successor takes the job over, node to node.

**What the user sees.** The first job runs on n1, and its successor gets n11. The successor fails with "another `kedge run` has a job on this store". On n10 it takes over.

**Cause.** By reading, `undoRepeats` in internal/launch/slurm/heritage.go looks at every variable, Slurm's too. It takes n11 for n1 with its ending repeated, and puts back the predecessor's `SLURM_JOB_NODELIST`. The same rule fits job IDs such as 1 and 11, and a script's own counter.

**Fix.** Only whole words that repeat are taken back, never in Slurm's variables, and the log names each.

**Test.** `test/privileged/launch/chain-undoes-slurms-node.sh`.

**Cost.** None.
