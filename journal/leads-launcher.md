# Leads about `kedge run`, and what came of them

A model tried these. "Run" means on the real programs. The leads about rehearsals are with those of the stores.

## Run, shown, and fixed

| Lead | Where |
|---|---|
| no-last-drain | [After the first node's death](bugs/first-node-leaves-no-drain.md), [its rack's](bugs/first-rack-leaves-no-drain.md), and [in an ensemble](bugs/quick-members-guard-cuts-drains-short.md). |
| launches-share-stdin-offset | [Its file](bugs/launches-share-stdin-offset.md). |
| local-outputs-after-spare | [For a second command](bugs/other-command-moves-ranks.md), and [for mpirun](bugs/mpirun-after-setup-srun.md). |
| member-outwaits-node-wait | [Any job did so for frozen nodes](bugs/silent-nodes-outlast-node-wait.md). Nodes that still renew their lease are waited for, since they may be saving. Such a member finished after a cut of 90 s. |
| reused-slurm-id | [Its file](bugs/reused-slurm-id.md). |
| chain-drops-options | [Arguments](bugs/chain-splits-script-argument.md) and [`--export`](bugs/chain-loses-exported-variable.md). `--signal` still needs a `#SBATCH` line. |
| preemption-gaps | [With no grace time](bugs/preempted-at-once-not-requeued.md). |
| pbs-deadline-replaces-wall-time | [Fixed before](bugs/pbs-loses-wall-time.md). |
| If `qstat` fails, there is no deadline. | [Its file](bugs/qstat-fails-once.md). |
| halted-member-runs-again | [Its file](bugs/halted-member-runs-again.md). |
| second-mpirun-refused | [Its file](bugs/second-mpirun-refused.md). |
| stop-in-restore-exits-1 | [Shown with all nodes dead](bugs/stop-with-nothing-to-drain-fails.md). After the fix, the lead's own case gave 75. A checkpoint that is known to be undrained still gives an error, as it should. |
| advise-only-called-silent | [Its file](bugs/advise-only-called-silent.md). |
| An errand trims saved checkpoints. | [Its file](bugs/errand-trims-saved-checkpoints.md). |
| ensemble-misleading-advice | Both messages now name the right flag. |
| A script's srun ran twice on the first node. | [Fixed before](bugs/srun-twice-on-first-node.md). |
| With a full store, a stop was ignored. | [Fixed before](bugs/full-store-ignores-stop.md). |
| Launches on a dead node used up `--max-failures`. | [A case of the same cause](bugs/crash-outruns-news-of-death.md). |

## Run, shown, and not changed

| Lead | Why |
|---|---|
| member-keeps-returned-node | [It is an open bug](bugs/member-keeps-returned-node.md). |
| diskless-run-awaits-earlier | Each start waited the 30 s of `--restore-wait`, and then resumed rightly. That costs only time. |
| killed-member-keeps-nodes | Its disks may have the only copies of its newest checkpoints, since nothing drained them. `kedge ensemble` names the way on. |
| requeued-without-progress | It was requeued three times at step 5. A program may give every checkpoint the same step and still get on, and Kedge cannot tell the two apart. |
| srun-places-unevenly | Slurm's own `srun -N3 -n4` gave 2, 1, 1 too. |
| In Slurm, `sh -c "./model; true"` runs one rank. | `sbatch` does the same, and a script may mean to. The log's number is that of the ranks that it may start. |
| members-guards-pile-up | A member had two guards, on nodes that it draws. By reading, those of a killed one still guard the job. |

## Run, and did not show

| Lead | What happened |
|---|---|
| clean-exit-0-no-leader | The agents were frozen once the damage was known. The status was 3 if they stayed so, and 1 if they came back just in time. |
| short-program-unseen | The node was cut off for 8 s. Kedge relaunched the program, and its checkpoint was durable. |
| requeued-left-failed | Eight jobs of eight were pending after their requeue. |
| sbatch-stand-in-under-ulimit | The job was submitted. That stand-in is gone. |
| false-other-agents | Six runs, back to back, did not say so. |
| A `--node-wait` of 8 s ended the survivors' drain. | The status was 75, and the newest step was durable. |
| An exit took 31 s after a drain to MinIO. | Four runs took under 1.3 s each, from their agents' start. |
| A guard does not ask Slurm again after its drain. | [It now does](bugs/signal-during-guards-drain.md). A cancel during the drain was run, and a late thaw was not. |

## Not run

| Lead | By reading |
|---|---|
| restarted-survivor-loses-unsynced | A member no longer restarts a surviving agent. `diskless-member-wipes-survivor.sh` tests that. |
| member-lease-stalls-in-probe | `member-outlives-cut-off-majority.sh` tests two nodes of three. If all are cut off, and the lease stands still for the whole first probe, it would still show. |
| spares-leave-no-nodes | Another model showed it with agents that were paused as `kedge run` began. [The leads about stalls](leads-stalls.md) have that. |
| mpirun-hangs-after-close, early-hang-unnoticed | A long set-up or a long last output looks the same from outside. `--hang-after` declares the difference, and `run-waits-after-close.sh` tests it. |
| diskless-outlasts-deadline | It is meant to: to leave would end the only copies. |
| probe-excuses-hang | A relaunch could not restore either while that lasts, and the excuse ends with it. |
| deadline-misjudges-stalls, deadline-missed | No rule can foresee a store's rate. A drain that moves is not cut short at the deadline, and `test/e2e/deadline` has the cases that can be told. |
| frozen-processes-sighup | Linux sends SIGHUP to a stopped group whose parent has gone, which would fit. |
| A successor whose first node died as it started sat idle. | If that came before its guards had started, no process of Kedge's was in it. |
| local-up-killed | Nothing is known that could be repeated. |
| sites-untried | Slurm with cgroups is still untried. The escort has run only on Slurm 22.05. |
| A diskless minority whose `kedge run` has died with the larger rack does not drain. | Outside Slurm, nothing shows that the others are gone for good, so that takes `kedge recover`. |
| Status 0 comes though a checkpoint of the store's rule was lost. | That takes the loss of two domains, and the status speaks only of the last checkpoint and the pins. |
