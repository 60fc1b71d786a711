# Shutting a replaced rank out of the outputs

**Problem.** A node that is frozen or cut off is replaced in 3 s, but its ranks are not dead. One that opens an output by name writes into the file that the next launch
is using, with no call to Kedge. Nothing on its node can end it first, since all of that wakes at the same moment.

## The lease
Only the kernel is sure to act before a thread's next instruction, and it does so for a pending signal. So a rank with outputs has a timer for each thread, which runs out 5 s
after the rank last knew that its launch was current. The handler waits until it knows that again. A thread renews the lease every 2 s. The next launch says that it has taken over,
waits 5.25 s, and only then cuts. No two clocks are compared: each side measures one interval. The code is `client/c/fence.c`.

| What happens at the lease's end | Why not |
|---|---|
| `SIGKILL` | It ends a healthy job after a suspension or a breakpoint. |
| `SIGSTOP` | Another process has to undo it. And `SIGCONT`, which ends many pauses, discards a pending one. |
| A real-time signal | It is fatal if the program resets its handlers, and a debugger stops for it. |
| **`SIGURG`, with a handler that waits** | It is ignored by default and passed on by debuggers, which is why Go uses it too. A program that has a handler for it [gets a real-time signal](bugs/lease-eats-go-preemption.md) instead. |

| Who says that a launch is current | Why not |
|---|---|
| The leader's heartbeats | One that waited in a socket is stale at the thaw, and a deposed leader sends them too. |
| The leader alone, when asked | Every node would ask all the time, the job would stand still with no leader, and a closed rank has no agent. |
| `kedge run` | It needs a port that the ranks can reach, and may itself be on the frozen node. |
| The store | A job has to go on while the store is down. |
| The scheduler | Slurm takes minutes to give a node up, and cannot reach it either. |
| **A file beside the outputs** | A rank that can reach an output can reach that file. One that cannot is held, and has written nothing when the network returns. |

The file alone [broke promise 6](bugs/lease-stretches-pause.md) when its file system hung. So the leader is the second source, asked only when a renewal is overdue. It answers after a barrier
and a confirmation, as for a command, and the lease counts from the question. A later launch is accepted before it makes its claim, so its wait covers that lease too.

The file is `.kedge-launch-HASH`, one for each directory and store, and exists only once a node was lost. It has the launch's number, which is the launcher's time. A rank ignores the number that it
finds before its restore, or that lies in the future while the leader vouches for its run, so a launcher whose clock was ahead cannot hold later jobs. A launch claims only after the leader has answered its probe, so one that is turned away holds nobody.

## Wrong turns
- Timers for the known threads missed one that had started since the last renewal, which a test showed at once. Sixteen more timers now go to whichever threads are not held yet.
- A rank that saw the claim first tried to end its lease early. The timers fired before the new end was stored, so the handler let it go on. It now just stops renewing.

## Cost
- A job with outputs resumes 5 s later after a lost node or a killed launch. Jobs with none, and jobs on one machine, pay nothing.
- Each such rank has one more thread, and opens a directory and a file every 2 s for its first directory and its last three. All do so at the same moment.
- It has a timer for each thread and 16 more, which count against `ulimit -i`. If there are too few, the protect call fails and says so. Threads that start later and get none share the 16.
- While that file system hangs or fails, a rank is held if the leader does not answer either, or cannot: before the first restore, and after `kedge_close`.
- After a pause of more than 3 s, a `sleep` or `poll` may return early.

## What it does not reach
A watched program, a rank's child processes, and a thread that blocks `SIGURG` have no lease. Nor can it stop bytes that an NFS client had cached before it was cut off,
a whole allocation that was cut off from the store and the outputs while a new one took over, or a virtual machine whose clock stood still with it. [The copy](bugs/thawed-rank-appends.md) covers all of these for a file that was kept open, so it stays.
