# Ensembles, chains and watched hand-overs in the history check

**Problem.** `kedge chaos run` starts one cluster's agents itself. A member, a chain and an heir must start their own, so no history of theirs was judged.

**What was built.** Three scripts in `test/privileged/history` run the recording programs under the real `kedge run`, add their own faults and lists, and give all to `kedge chaos check`.
To teach the suite's runner about agents that it does not own would have changed every one of its faults.

| Script | Faults | Its first history |
|---|---|---|
| `ensemble-history.sh` | Twice, two members lose a node at once. | 3 runs and 27 saves in each member |
| `chain-history.sh` | Three hand-overs in Slurm, and a node's death between them. | 5 runs, 99 saves |
| `watched-hand-over-history.sh` | A donor dies in one hand-over, and an heir in the next. | 4 runs, 12 listed sets |

One run in seven of the last found [a stall](bugs/failing-drain-stalls-heir.md). The only violation was the script's own: it recorded a list after the agents had ended, which shows only the store.

**Not judged.** Pauses and pace, since these scripts share their machine. The faults are fixed kills, with no freezes, cuts or damage.
