# What random faults found in the hand-over

A model that had written none of it ran `test/measure/hand-over-faults.sh` on real launchers and agents, and read the launcher. No restore gave wrong bytes, and no finished job had wrong rows. The simulation had covered the leader well. Nearly every bug lay between the launcher and the leader, where each side's tests had made up the other's answers.

| What went wrong | Why | Test |
|---|---|---|
| The old agents crashed in mid-hand-over, and a saved pin on their intact disks was lost. | A launcher whose job was away started no agents. The simulation restarts them by itself. | `hand-over-old-agents-crash.sh` |
| A successor ran a job that had finished while it waited. | Its agents name a dead predecessor as a donor, and the lobby took that for a hand-over. So none of its rules for such an end applied. The log now says that the claim was unasked. | `hand-over-after-finish.sh` |
| A launcher thawed after the job had finished elsewhere, and ran it again. | Only a living leader could tell it that it was replaced. With no agent left, it now reads the store log first. | `hand-over-heir-thaws-late.sh` |
| An heir that was cut off ran its model beside the old one, which gave up on a watched job. | It looked for an error from the store, and a store that hangs gives none for minutes. | `TestAnHeirWithoutTheStoreRunsNoModel` |
| An heir's script found nothing left to do. The job went back, and both launchers exited with 0. | Only a restore or a save released the donors. A halt does too now, and the heir sends one. | `TestAJobThatItsHeirFinishesWithNoRestoreIsNotRunAgain` |
| `kedge halt` said "no run is going on", or took 75 s. Just before the cession, it could be lost. | A halt lives in one leader's memory. That leader now refuses to cede. | `TestAHaltKeepsTheJobWhereItIs`, `TestAJobCanBeHaltedAsItArrives` |
| With one host in both allocations, the successor waited out `--node-wait`, and blamed the other. | Nothing compared the names. | `TestAnHeirLaunchesOnlyOnceTheOtherModelHasEnded` |
| A hand-over that the store held up counted as time in the queue. | A drain went on before the new launcher had given its age. | `TestAHandOverThatTheStoreHoldsUpIsNoTimeInTheQueue` |
| With 300 small pins to drain, `kedge run` gave up after `--node-wait` for "no progress". Diskless nodes then lost them. | Each look found another drain at the same count of bytes. | `TestDrainsOfOneSizeThatFollowEachOtherAreHeadway` |
| With `kedge local shell`, mpirun called the real ssh. Another model met that by following the manual. | It was given the made-up names. With that shell as its remote agent, it would still look them up, so it now gets this machine's, and each rank its host's socket. | `hand-over-with-mpirun.sh` |

The first trials never showed two watched programs at once. On one machine, each watcher found the other allocation's program and ended it. So each allocation now has process IDs of its own.

One limit stays. With no scheduler, a frozen heir's watched program can thaw and append to an output by name; the job then gives up, and the next run cuts those rows.
