# Relaunching a job

After a fault, every second until the first new step is lost on every node. The target was 3 s on a
local cluster, detection included. The opposite risk is as real: ending a healthy job loses all its
work since the last checkpoint.

## One pure supervisor, fed by polling

The supervisor takes the leader's whole status, the job's exit and the signals, and returns what to
do. It has no clock, so a test of a 12-hour allocation or of day-long steps runs in milliseconds. It
polls every 50 ms (plus 0.1 ms a node) in place of following events: a new leader has no events, but
it does have a status. The exit is read before the status, so the status is never older than its cause.

## A frozen leader: the job was never relaunched

Killed and frozen followers and a killed leader all recovered at the first try. The benchmark then hung
on a frozen leader. Each status call had 3 s; the operator client gives a leader up after 1 s + 2 s of
failed pings, and started that count anew with each call. A longer timeout would have worked, at 3 s or
more before the relaunch. Now a call that is 400 ms late is hedged with new clients, and the first to
answer is kept. The old one stays if none answers, since only it knows the voters while the store is out.
A frozen leader now costs 1.8-2.0 s.

The logs of that run showed a second fault in waiting. The new leader was elected after 0.75 s, but the
other agents left the frozen one only after 1.55 s. In between, every node looks down, and spares would
have taken healthy nodes' places. So after an election only the former leader can be dead at once. The
others get 3 s, or 0.75 s once most have arrived.

## Hangs

A deadlock in MPI spins just as a long step does, so no measure of CPU time tells them apart, and a
limit of seconds on silence would end any job that writes its yearly output. Seconds are possible only with
other evidence: a node that is down, a rank that has died, a process in state T. Plain silence gets 4
times the longest seen, and 10 minutes at least. A wrong guess raises the limit, so it costs one
relaunch and cannot become a crash loop. `--hang-after` is for those who know their job.

"A new checkpoint" was the first test of progress. A program that saves at the top of its loop and then
crashes passes it for ever, so the step has to change too.

### A launcher that hangs after its ranks

`kedge run` waits for an `mpirun` that hangs after its ranks have closed, until a signal or the deadline. That was left as it is,
since each rule for ending it also ends a job that is right. The trials were with Open MPI 4.1.4.

| Evidence of a hang | Why it proves nothing |
|---|---|
| Every rank has closed, some time ago | The program may write its results for hours after `kedge_close`. |
| Every rank's process has exited | A rank may be one line of a wrapper script, and a coupled program need not call Kedge at all. |
| `mpirun` has no child left | It rightly waits for a rank's background process that holds its output. In a trial, that process wrote its result 5 s after the rank had gone. Ranks on other hosts are no children of it either. |
| No process of the job is left anywhere | `mpirun` may still hold their output. With a stalled reader, killing it lost 54,479 of 120,000 bytes, and waiting lost none. |

Only `mpirun` knows the ranks' exit statuses, so even a true hang could not end with 0. The status would be 70 or 75, for a job that may have finished.
An `srun` of several programs differs: Slurm says when the step is over, and srun has by then named each task that failed.

## Slurm

Tried on Slurm 22.05.8, each node with its own network, mount and process namespaces. A node dies by
losing its link first, so no connection is closed.

- `SLURM_HOSTFILE` with `SLURM_DISTRIBUTION=arbitrary` placed the ranks exactly, whichever of `-n`, `-N`
  and `--ntasks-per-node` srun also had. So its arguments need no rewriting.
- Open MPI's `-machinefile` alone did not: with n4 in n2's place it sorted the hosts, and n3's ranks moved.
  `--map-by seq` keeps the order.
- `SLURM_JOB_END_TIME` is not set in this version. `squeue` with `SLURM_TIME_FORMAT=%s` gives the time.
- With a dead node, srun says that it will wait up to 32 s after SIGTERM. Killing it after 1 s made a
  power cut cost 3.6 s to the next saved checkpoint. Relaunching as soon as the leader sees the old ranks
  gone made that 2.5-3.0 s (one run before, two after). The old step is never complete, so steps run with `SLURM_OVERLAP`.
- When the launcher is inside a script, SIGTERM ends the shell first. Killing the rest of its group right
  then cut srun off before it had reported the step cancelled. The group now gets its second too.
- srun turns SIGTERM into SIGKILL for its tasks, and ssh passes on no signal. Both pass on the end of input,
  so a small shell script around each agent turns that into SIGTERM.
- **A wrong assumption.** The docs first said that Slurm requeues a job whose first node dies. With
  `--no-kill` it does not: 25 s after the node was set DOWN the job was still RUNNING on the other nodes, with
  no script. That would idle the allocation until its limit. Dropping `--no-kill` would give up spares,
  and a supervisor that moves between nodes would need an election and the job's output. Two guard steps on
  other nodes watch the first, and run `scontrol requeue`. This fault therefore costs a requeue and the work
  since the last durable checkpoint.
- **`scancel` leaves no last drain.** It sends SIGTERM to every process of the batch script, and the agents' srun
  answers that with SIGKILL for its tasks, even if it was started with the signal ignored (`srun_job.c`). Slurm would
  kill them after `KillWait`, 30 s, anyway. A preemption with a grace time signals only the steps, and moves the job's end.
  With the end read once, `kedge run` relaunched and was then killed in mid-run. It now reads the end each minute and after
  each failure. `squeue` hides the end of a job with no time limit, even then.

### Ranks that outlived their srun

srun answers SIGTERM by having Slurm kill its step. If it stalls for the second that it is given, SIGKILL takes it and the helper that
would have cleaned up after it, and nothing ever ends the step. Stopping srun reproduces that every time. A watched job's next
launch waited 30 s for the old ranks to close the output, counted that as a crash, and gave up. An old rank with no file open
is waited for only 5 s, and could then have written among the new launch's sets. Other jobs' ranks are fenced, but hung ones kept their memory.

| Remedy | Verdict |
|---|---|
| Give srun longer | Any limit can be missed, and a script must not run on beside its successor. |
| Wait for the step to end | Nothing was ending it. With a task on a silent node, even a cancelled step stays for minutes. |
| Have the watchers kill what has `KEDGE_WATCHED` | It helps only watched jobs, and a job that the script submitted inherits the variable. |
| **Cancel each step whose srun was killed** | Chosen. `scontrol show step` gives the host and pid of each step's srun, so the user's other steps are safe. |

The cancel is repeated in the background until the controller takes it, so it holds up no drain. Only a watched launch waits for it, and
gives up after `--node-wait` rather than start beside the old ranks. `scancel` refuses the `+N` of a step's parts, and `scontrol` fails for a job with no steps.
This was tried only on Slurm 22.05.

A killed rank can still be held by a disk. If it has one of the program's files open, its node's watcher now waits
`--node-wait` for it. A process that is not the job's still gets 30 s.

### The guards requeued a healthy job

The first guard was a bash loop: `read -t 1` on a beat sent each second through srun's input, and a requeue after
`--node-wait` timeouts in a row. It passed many times, and then requeued a healthy job 10 s after its start.

The first guess was that srun never passed on its input. Slurm's source (`step_io.c`) loses none, and the fault needs no
Slurm. Bash 5.2 checks its timer again after it has read a line, so a line that arrives just past the deadline, before
the kernel wakes `select`, is consumed and reported as a timeout. A beat 1 s after the last lands right there, and
each read starts at the last beat, so the two stay in step. With 100 such loops on plain pipes, for 30 beats each:

| Beat | Beats seen, of 3,000 | Loops with 10 timeouts in a row |
|---|---|---|
| 1 s | 1,271 | 8 |
| 0.7 s | 3,000 | 0 |

Another period would have hidden this fault and left the design's: silence has many causes. A stalled srun is one. So is a
guard whose own node is cut off and replaced by a spare: if it can reach Slurm, it requeues a job that has recovered.
A TCP probe of `kedge run` shares the second cause. Kedge's leader cannot tell a dead node from one whose agent is down.
So the guard, now in Go, takes silence only as a reason to ask the controller. It requeues if the job has lost the first
node, still has the guard's, and has not restarted since. Unlike a node's state, that answer outlasts a reboot. The price is
waiting for `SlurmdTimeout`, by default half of the default `--node-wait`. The test now stops both beats during its healthy spell.

The agents' tether is a `read` with no timeout, which only the end of input ends. `slurmstepd` does not make one up
when its connection to srun breaks, and an agent that does end is started again.

Not tried: Slurm with cgroups, other versions, real ssh, MPICH, and more than six nodes.
