# Shutting a replaced rank out of the outputs

This was the design of release 0.4.0. [A file for each run](a-file-for-each-run.md) has replaced it.

**Problem.** A node that is frozen or cut off is replaced in 3 s, but its ranks are not dead. One that opens an output by name writes into the file that the next launch
is using, with no call to Kedge. Nothing on its node can end it first, since all of that wakes at the same moment.

## The lease
Only the kernel is sure to act before a thread's next instruction, and it does so for a pending signal. So a rank with outputs has a timer for each thread, which runs out 5 s
after the rank last knew that its launch was current. The handler waits until it knows that again. A thread renews the lease every 2 s. The next launch says that it has taken over,
waits 5.25 s, and only then cuts. No two clocks are compared: each side measures one interval. The code is `client/c/fence.c` and `claim.c`.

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
| **A file on the outputs' file system** | A rank that can reach an output can reach that file. One that cannot is held, and has written nothing when the network returns. |

The file alone [broke promise 6](bugs/lease-stretches-pause.md) when its file system hung. So the leader is the second source, asked only when a renewal is overdue. It answers after a barrier
and a confirmation, as for a command, and the lease counts from the question. A later launch is accepted before it makes its claim, so its wait covers that lease too.

The file is `.kedge-launch-HASH`, one for [each store](bugs/neighbours-claim-holds-job.md), and exists only once a node was lost. It has the launch's number, which is the launcher's time, or [one more than the last launch's](bugs/launch-numbered-by-clock.md) if that is higher. A rank ignores the number that it
finds before its restore, or that lies in the future while the leader vouches for its run, so a launcher whose clock was ahead cannot hold later jobs. A launch claims only after the leader has answered its probe, so one that is turned away holds nobody.

## Where the claim lies
Two launches have to agree on a place without having met. At first that was each output's directory. A launch claimed those that it had at its restore, and a rank watched its first and its last three.
Both were guesses, and failed for [later directories](bugs/lease-misses-later-directories.md) and [missing ones](bugs/lease-skips-missing-directory.md).

| Place | Why not |
|---|---|
| The store | A relaunch would wait while the store is down. And a resumed allocation that cannot reach it [has only its own leader to ask](bugs/lease-overruled-by-old-leader.md). |
| The launcher's working directory | The next `kedge run` may have another, and it need be neither shared nor writable. |
| Every output's own directory, claimed as the program comes to it | Each costs a wait of 5 s, and [a look at every renewal](bugs/lease-starves-on-slow-fs.md). |
| **The highest directory above the output that the user can write, on that file system** | A program can make or delete directories only below it, so it is the same at all times, and for all the outputs of a tree. |

The rule is now the same on both sides. A rank watches the place of each output that it protects, and the protect call returns only after a look there. After a loss, a launch claims the place of each output before it touches that, unless [one since the loss](bugs/progress-forgets-claim.md) has.
A launch never writes over a later one's claim. Three things are added to that:

- The climb ends below a sticky directory such as `/tmp`, where a stranger could plant a claim. If the user's directory in it is yet to be made, the claim goes in the sticky one. So ranks look there too, and believe only their own user's file.
- The directories on the way up get the claim as well, and a rank looks along the way of its first output there. That serves if the top [has no room](bugs/full-parent-stops-relaunch.md), or a node mounts the file system from further down.
- So does the place of each link on the path, which the program may have made after an old rank had looked.

## Wrong turns
- Timers for the known threads missed one that had started since the last renewal, which a test showed at once. Sixteen more timers now go to whichever threads are not held yet.
- A rank that saw the claim first tried to end its lease early. The timers fired before the new end was stored, so the handler let it go on. It now just stops renewing.

## Cost
- A job with outputs resumes 5 s later after a lost node or a killed launch. Jobs with none, and jobs that have only run on one machine, pay nothing.
- Each such rank has one more thread, and opens a directory and a file every 2 s at each level of a place, of which it usually has one, and in a sticky directory above that. All do so at the same moment.
- A lost node leaves a file of 22 bytes in each writable directory above the outputs, which may include the user's home. A first output on another file system waits another 5 s.
- It has a timer for each thread and 16 more, which count against `ulimit -i`. If there are too few, the protect call fails and says so. Threads that start later and get none share the 16.
- While that file system hangs or fails, a rank is held if the leader does not answer either, or cannot: before the first restore, and after `kedge_close`.
- A rank that makes calls all the time was timed through faults of 20 s: its outputs' file system hung, alone, with the store on it, or with the leader frozen too; that file system and the store gave errors; only the leader was frozen. In eight runs, no call took over 0.52 s.
- After a pause of more than 3 s, a `sleep` or `poll` may return early.

## What it does not reach
A watched program, a rank's child processes, and a thread that blocks `SIGURG` or [waits for it](bugs/lease-wakes-sigwait.md) have no lease. Nor can it stop bytes that an NFS client had cached before it was cut off,
a whole allocation that was cut off from the store and the outputs while a new one took over, or a virtual machine whose clock stood still with it. [The copy](bugs/thawed-rank-appends.md) covers all of these for a file that was kept open, so it stays.

A rank also misses the claim if the later launch can write in none of the directories above that rank's first output, for want of room or in a sandbox.
