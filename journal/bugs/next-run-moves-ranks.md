# The next `kedge run` in an allocation moved ranks away from their outputs

Script: `next-run-moves-ranks.sh`. A model that tested the second round of fixes to `kedge run` found it. It came with [the ordering of a script's nodes](coupled-script-swaps-files.md), and was never released.

**How it showed.** A watched script with logs on its nodes finished on a spare. A second `kedge run` in the allocation sorted the nodes, found other ranks' logs, and gave up with status 70.

**Cause.** That [the ranks must stay](spare-moves-local-outputs.md) was learnt during a launch, and forgotten when `kedge run` ended.

**Fix.** The store's notice keeps that fact, as a hash of the Slurm job's ID and the command. Only a `kedge run` with the same hash takes it over, since another script may sort its hosts.

**Tests.** The script, and `TestOnlyTheSameOutputsInTheSameAllocationInheritThatRanksStay`.

**Cost.** The notice gains the field `ranks_stay`.

**Later.** The hash now has [the outputs in the command's place](other-command-moves-ranks.md). A script that is rewritten between the two to use mpirun is [caught at its launch](script-turns-to-mpirun.md).
