# After a spare, ranks resumed from each other's files

Scripts: `coupled-script-swaps-files.sh` and `mpirun-mapping-swaps-files.sh`. A model that tested the
launcher found both.

**How it showed.** A watched job kept its restart files on the nodes' own disks, and lost a node. After the relaunch, three of four
ranks read another rank's file, and the job ended with status 0.

**Cause.** The files went back by slot, with the spare in the dead node's place. The ranks went by the allocation's order, because an
srun of several programs needs that, and because Open MPI sorts the hosts under any mapping of the user's. Only `--distribution` had a special case.

**Fix.** Wherever the launcher may sort the hosts, the slots themselves stay in the allocation's order, so that files and ranks move together
(`site.needsOrder`). That holds for a watched job under such a mapping, for every watched script, and for every script in Slurm: one that
uses `kedge files` had the same fault. The special case is gone, so a script's srun now keeps its `--distribution` too.

**Tests.** The scripts. `TestWatchedModel`, `TestSrunWithNodesInAScript` and `TestAddressesOnDemandInAScript` demanded the old places of a
script's ranks, and now demand the new ones.

**Cost.** For those jobs a spare moves the ranks of every later node, so the restore takes longer, and an appended output on a node's
own disk stays behind, [unless Kedge can see that it need not](spare-moves-local-outputs.md). Ordering every watched job was rejected for that reason: a direct srun or mpirun follows Kedge's list exactly.
