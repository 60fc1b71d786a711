# A newcomer's port

Is the manual enough to port a simulation that Kedge has never met? A language model did this port, not a person. Of Kedge, it read only the README, the manual, the examples, the installed headers and `--help`.

It chose FUNWAVE-TVD (commit b4c322e), a Fortran and MPI model of coastal waves that keeps its state in modules. The case was `beach_2d`, cut to 250 by 20 cells, on 2 ranks for 1,136 steps, with gauges and time means. The port adds 149 lines and removes 6, and names 61 fields. It leaves out the optional modules, such as sediment.

| Rehearsal | Change | Verdict |
|---|---|---|
| 1 | The port | THE JOB FAILS: the porter gave a wrong path to the program |
| 2 | The path | EXACT, from step 500 |
| 3 | Six checkpoints only | EXACT, from step 300 |
| 4 | A zeroed heap | EXACT, from step 500 |
| Control | Two fields removed on purpose | NOT REPRODUCIBLE, at `MASK9` |
| Control | The same, with a zeroed heap | BAD RESTART, with those two first and second of 140 variables |

## EXACT was partly luck

A run that lost two nodes equalled an unbroken run of the port, but both differed from the unmodified model. FUNWAVE copies a partly set array into `MASK9`, and its results depend on what the heap held. The first exact rehearsals did not notice that. The manual does not list unset memory as a cause, nor say to compare a port with the original.

With the heap zeroed by `MALLOC_PERTURB_=255`, a run through a killed node and a run through a hand-over each matched the unmodified, unbroken model in all 110 files, but for one timer line in its log.

## What the manual lacked at the time

- **The hand-over on one machine took four tries.** `mpirun` does not use `--shell`, so it ran the real `ssh`. `kedge local shell` could replace that only through a wrapper, since it took the remote command's flags for its own.
- In one of those tries, ranks with no socket of their own reached another job's agent. They were refused, since the stores differed.
- The Fortran page shows no call for outputs or advice, though its rule for arguments was enough to guess them. It does not mention `SAVE` locals.
- The page on outputs does not cover a file that is opened on a routine's first call, or written whole.
- A message blamed `--no-retry`, which had not been given.

## What changed

The manual now covers unset memory, the comparison with the original, the Fortran calls, `SAVE` locals, the three kinds of file, and how a rank finds its agent. The verdict NOT REPRODUCIBLE names its causes before it offers `--ignore`.

The rehearsal had hidden the missing program's name, because it took Open MPI's count of failed processes for the model's own words, which replace MPI's in the excerpt. `TestCause` has that log.

A rank still tries the node's only agent when its store's own is absent. That agent may know the same store by another path, and only it can tell.
