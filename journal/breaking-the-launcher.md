# Trying to break the launcher's new features

A model that had written none of the code read each change as it landed, guessed where it would fail, and tried that on the real programs. All runs were on one busy machine, with a private Slurm 22.05 or a local cluster. Each find was repeated with a control, and on 0.6.0 or on the tree from before the change.

## What it found

| Script | What went wrong | Before |
|---|---|---|
| `month-on-trial-has-no-rows` | A month that was put back on trial got no later record, and the model renamed it as the next month. Both files had its rows, and the status was 0. | Right in 0.6.0 |
| `equal-rows-lose-old-file` | Equal rows led to a launch without the file, which a gfortran unit with `status='old'` could not open. Every run then ended with 70. | Right before reads of the seed were observed |
| `equal-rows-get-a-hole` | The first fix of that launched the model with an empty file. A stream that writes at each step's `POS` then got zeros in its output, with status 0. | The same |
| `equal-rows-hidden-from-reader` | After that fix too, a model that read its file back found two rows of four, with status 0. | The same |
| `rows-of-one-step-taken-for-old-rank` | After a lost node, two rows of one step were taken for an old rank's. It cost two launches. | Right in 0.6.0 |
| `job-submitted-after-halt-dismissed` | A job that was submitted just after `kedge halt` left at once, and told nobody. | Right in 0.6.0 |
| `model-bug-shrinks-job` | With `--sizes`, a rank 0 that crashed twice now and then got two sound nodes blamed, and halved the job. | The feature is new. |

All seven scripts passed after the last fixes, on a busy machine. Two of the fixes were to take a rule back, so `fixed-name-packed-after-its-last-set` and `equal-rows-outgrow-seed` are open again.

The first five are of one kind. Each fix for users' files [took a new observation](observing-users-files.md) for a proof, and a right program could give the same sign, or none. They were found by asking of each new rule which right program meets it. Random kills found none: twelve C++ and gfortran models with monthly files, killed in every other launch, all ended right.

## What held

- **A chain with two successors.** Its first node was set down, switched off and shut down. The job was suspended, requeued under a frozen controller, and preempted while `scontrol` timed out. Each time one allocation went on.
- **The end of a chain.** `scancel` ended it during a hand-over, with the first node dead, and with `kedge run` frozen and then killed. The last is now `cancelled-job-is-killed-first`.
- **A controller that was frozen or killed** for 25 to 35 s, during a node's loss, a relaunch and a crash, and at the job's end. No node was blamed.
- **`kedge relaunch`,** 45 times in one job, at random gaps of under a second, with three leaders killed and one rank at three times the work. No saved step was done again. It also held for a watched job, before `kedge_open`, and for a model that exits with an error at the advice. A script that then skipped its model ended with 70, and not with 0.
- **`--sizes`** with a script under Slurm, two lost nodes and a relaunch, and with a node that died again as the job grew.
- **Crashing nodes** under scripts, with `srun` and with `mpirun`, and with a daemon that held standard error.
- **A launcher on `--hosts`** that was killed, paused for 45 s, or paused while the job went on elsewhere. The watched job had each row once, and its two launches never overlapped. A diskless job resumed too.
- **A hanging node** was evicted, and later took a dead node's place.
- **All together:** a chain of one-minute allocations with two successors, `--sizes`, two crashing nodes and a lost one went through three hand-overs and finished.
- **`--notify`** sent each of its five events when it should. A flag that cannot be parsed sends none.

## Wrong guesses

- That a preemption under a failing controller would pass for a cancel. The code that was read did that, but it had been mended by the time of the run.
- That a model which opens its next month with `"w"` would be ended for emptying the month on trial, and that one which exits with no further set would escape the trial. Both ended right.
- That ranks which disagreed on a step showed a fault. `ailing.c` names its meeting file by `KEDGE_RUN`, which a script's ranks in Slurm do not have, so it is unfit for such a test after a relaunch. Its ranks then drift apart and crash, so the runs of scripts under Slurm show only that the job got on and finished.

## Seen, and left

- A `SIGTERM` to `kedge run` alone ends a chain and sends no event, whoever sent it.
- A node that hangs during the stop for a relaunch is waited for, as at a halt.
- Two bad nodes that get the same ranks in alternate allocations clear each other, so each allocation pays two relaunches.
- After a job has finished, `kedge status` says so, and then tells the user to check `--store`.

## The manual and the changed tests

Before it read any source, the model installed Kedge, ported a ring of MPI ranks, rehearsed it, and lost a rack under Slurm. All worked at the first try. The guide had not said that all ranks must ask for advice at the same step.

It then checked [the table of the old promises' clauses](a-guide-and-short-promises.md). Promise 3's exception had grown from an array's order to its type and shape, and a clause of promise 12 was on a page that the promises did not name. Both are mended. Promise 6 is weaker for another reason: a rank that lends its core may now pause for 0.5 s with a healthy agent.

The two tests of a signal to a step, the test of the guards, and the Go tests of `launch/slurm` are as strict as before their changes. `chain-leaves-no-orphan` now expects a killed job to be resumed. So it no longer showed a successor that nobody could cancel, and `cancelled-job-is-killed-first` does.

## Not judged

The code for slow nodes, stalled file systems and nodes where no step can start was at most read. Nor were these tried: successors with `--time-min`, a site with accounting or a limit on calls, a launcher behind a cut in the network, ensembles, PBS, network file systems, and more than six nodes.
