# The loss of `kedge run`, outside Slurm

After a silent loss, the agents waited for `kedge halt`, and then for the ranks to end. A model that does not ask for advice, or hangs in MPI for its dead peer, never did, and every rerun was refused. After a kill, agents with disks left at once, with no drain.

| Design | Verdict |
|---|---|
| Another host takes over as launcher | Not built. It would need the user's whole environment with its secrets, a shell from each host to every other, and somewhere to put the job's output and exit status. |
| Leave healthy ranks running | Not built. Nobody would keep the deadline, put the outputs in place or tell a hang, and mpirun's daemons block once their output has no reader. |
| Advise the ranks to stop, and then end them | Not built. It saves up to an interval of work. But a launcher that was only suspended would wake to a model that has exited with 0, and only a halt in the store log would keep that from counting as finished. |
| **Kill the ranks, drain, leave** | Chosen. To a launcher that wakes, it looks like the loss of all agents, which it already bears. |

Two witnesses must agree, twice in a row: the agent's own rope, and the leader's count of the time since a launcher asked for the status. A rope alone may have been reset by a firewall. The count alone grows while a live launcher waits for a hung store.

**Never two models.** Each agent kills every process on its node that bears the name of one of that launcher's launches, and none leaves while the leader shows a rank. A new `kedge run` waits until no voter answers. A node that is cut off from the leader keeps its ranks, as before, and the next run shuts them out as strays.

A rerun's own first question used to count as supervision, which would have kept the old agents waiting. It no longer does.

| Three hosts | Before | Now |
|---|---|---|
| Killed, and run again at once on other hosts | from the last durable step | from the last saved step, after the drain |
| Silent | never ends | everything has gone after about 40 s |
| Suspended, and run again elsewhere | refused | resumes after 40 s |

**Cost.** A launcher that is suspended for over 30 s now costs a relaunch. A second `kedge run` on a job in use is refused up to 5 s later. After a kill, the agents stay some seconds even with nothing to drain.

The first full test run showed one more. The launcher's Go tests ended by killing `kedge run`, and one then failed to remove a directory in which the agents were still draining. They now end all that their command has started.

## Agents that were left behind

`ssh-dead-launcher-bars-job.sh` failed in a later run: the old agents stayed for over 100 s. Its logs were lost, and 12 repeats passed. Each leader counts the launcher's silence from its own start, and the agents left together only because they asked in step. One that was a question behind found a new leader, or a cluster of its own, and began to wait again.

Now an agent remembers that the job was abandoned until a launcher asks again, and that it was idle until a status can tell otherwise. All begin to ask 10 s before the count runs out, and none leaves a silent launcher's job until it has been abandoned and idle for 5 s.

One agent was frozen for 3.5 s, between 30 and 38 s after the loss. That cost about 30 s more in 5 of 10 runs before, and in 4 of 16 after. Two of the four had the freeze just as the count ran out, where a new leader must count again. The other two were not traced. The wait of over 100 s was not reproduced, and an undisturbed rerun takes about 3 s longer.
