# A lost node was forgotten before any launch had made a claim

Script: `progress-forgets-claim.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** A program protected its output only after a spin-up. A node froze, and the next run saved a step of the spin-up and ended. The third run began the output, and the old rank thawed and appended to it.

**Cause.** A launch claimed only if the last one had left ranks behind, or had made no progress since that. Progress shows a restore, but not a claim.

**Fix.** The notice keeps, for good, the number of the last launch that may have left ranks behind. Each later launch sees to it that an output's place has a claim above that number, and waits only if it has to write one.

**Test.** The script.

**Cost.** The notice has one more field. Once a job has lost a node, each protect call reads the claim, and one that was deleted is made again, with a wait of 5 s.
