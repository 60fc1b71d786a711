# Where a rank may print

A mark counts the rows that an output has at the checkpoint call. A row that waits in another process is not counted, and a resumed job does not print it again.
[Four attempts](bugs/rank-and-relay-share-file.md) looked for whoever else writes a file of `--output`. None could see a loop that has yet to write, since that is just like `| cat`.

What does exist from the start is the pipe. So the rule is now about that, and not about who has the file: **in a job with `--output`, each rank's standard output and error must lead to a file, or to where `kedge run` prints.** Otherwise `kedge_open` fails.

| Way | Verdict |
|---|---|
| Make a mark final once all that is downstream has drained | An empty pipe says nothing of what `sort` holds. |
| Move the rank's descriptors to a private file, so that no other row can get in | The loop's lines would be missing with no refusal, and a model could not reopen its file. |
| Put Kedge between each rank and its launcher | A wrapper's pipe would still come first. |
| Refuse a pipe that a visible process reads | It accepts what it cannot see, as in a container or on another node. ksh's pipes are sockets, whose ends have different inodes. |
| Refuse a pipe after `kedge run` too | That refuses `| tee log` and every harness, and `tail -f log` could still feed a loop. |
| **Accept only what is shown to be plain** | What cannot be shown is refused, and can always print to a file. |

There are two links, and each is checked on its own machine.

- `kedge run` and `kedge launch` know where the launcher prints, and tell the ranks by a variable. A script's bare `srun` gives them none. `kedge launch` refuses nothing itself, since `$(kedge launch -- srun ls)` does no harm.
- A rank checks that its descriptor is one that the launcher gave to its outermost wrapper. The first idea was to find the pipe among the daemon's descriptors, but `slurmstepd` is root's.

**Deleted:** the rank's look through `/proc` for writers after each call, with `kcmp` and its exceptions for wrappers and other ranks, and the look in `kedge run`, which a first checkpoint could beat.

**Kept:** rank 0 still listens to fanotify. A process outside the job, or one that the program starts with `popen`, breaks the manual's rule that only the rank writes the file. No rule on printing covers those, and the listener is cheap. It hears only its own node, and only after a write.

**Cost.** A harmless `srun ./model | tee log` in a script is refused, and so is a rank whose container hides its parents. 0.4.0 had `--output` only with `--watch`, which cuts by labels and is not touched. A path from `kedge_output_path` needs no rule, since no script knows it.

It was also tried with MPICH, and as an ordinary user under Slurm, who cannot read `slurmstepd`. PBS and real containers were not tried.
