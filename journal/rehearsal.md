# A rehearsal

## The problem
Models tried as their authors would gave three silent wrong answers, each from state that the program had not protected.
One kill test would have shown each. Such a test by hand needs a second store, a second directory, a well-timed kill and a
comparison, and a slip in any of them either proves nothing or damages the real run.

## Where to kill, and which checkpoints to compare
- **From outside, by polling the leader.** Rejected on paper. `heat 2000` ends in a fraction of a second and checkpoints faster than Kedge saves,
  so each run would keep other steps, and the kill would often come after the end. A kill just after a save also redoes no work, and
  so hides an appended file that is not cut back.
- **A keep rule of `1steps:1000`.** It keeps what was saved, but prevents no skip.
- **Chosen: a few lines in the library.** The first calls are required and pinned, and each waits until the one before is durable. The next
  call creates a file and sleeps. So every run keeps the same steps, and the kill always undoes a whole interval. The wait comes before
  the next call and not after its own, so a program that writes during a deferred snapshot still does. Drop-ins and watchers are
  on the same core, and needed no change.
- The job resumes from its fifth checkpoint if it has nine. The first may be the initial state, and the second, third and fourth would hide a
  bug with a cycle of 2, 3 or 4 intervals, such as time levels that rotate.
- `kedge_advise` follows the clock, so its steps would differ. In a rehearsal it always advises. A Python model on its own clock
  had only its last step in common, which was enough to catch its counter; with `--checkpoints` it had none, and the verdict says so.

A relaunch by the same `kedge run` cannot change the number of ranks, so the resume is always a second `kedge run`. On one machine the
killed node's disk is wiped, and the restore comes from a partner. In Slurm the first node's agent is killed, the tasks end with their step, and the restore comes from the store.

## Telling the causes apart
A third run, unbroken, is made only when the first two differ, so a sound job costs two. Any difference between the unbroken runs
gives "not reproducible", even if other items differ only after the resume: a chaotic model's iteration count may agree twice by
chance. Those items are listed. That mattered at once: GROMACS's state.cpt differs in every run, and `-nsteps 3000` on its
command line made the resumed run go on to step 3,640.

Wrong guesses, each found by trying:
- The SCR drop-in's own record has file times and a random token, so every SCR job was "not reproducible". It is left out, as the watchers' record and
  the marks of outputs are. That left a checkpoint at SCR's own paths with nothing to compare, which must not count as a pass.
- Only checkpoints of the same step were compared, so a resumed run that ended early or late could pass. The last steps must now be
  equal, unless they vary between the unbroken runs too, as they do by the clock.
- A model that checkpointed every 50 ms on a busy machine had its last call skipped in the resumed run, and was called a bad restart. That now proves nothing.
- A watched program with one fixed name that never read it was "exact": from the beginning, it gets the same answer. It is now caught
  when it writes an earlier set again. A file with a date in it still escapes that.

## Keeping away from the real files
- **A copy of the working directory** is needed in any case, but does nothing about absolute paths or links.
- **Searching arguments and input files for paths** cannot see one that is compiled in or built from a variable, and would refuse every
  namelist that names its input. Not built.
- **A mount namespace**, with the copy mounted over the real path, needs user namespaces, which many sites turn off. Not built.
- **Chosen: Landlock.** It needs no privilege, and holds whatever the path came from. Without it Kedge cannot be sure, and asks for the user's word.

Slurm's tasks are children of slurmstepd, so each confines itself, through an srun that is first on PATH. Tasks are then in separate
domains, which forbids cross-memory attach, so Open MPI is told not to use it. Under PMIx, MPI_Init failed on its session directory in Slurm's
TmpFS; `SLURM_PMIX_TMPDIR` moves it. Watchers stay unconfined there, because they look at the ranks in /proc. So patterns that lead out of the
directory, also through a link, are refused. Agents are not confined either, so a job script with its own `kedge run --store` would have
reached the real store through them. Every command in a rehearsal now refuses another store.

## Cost
On a busy 32-core machine, the C, Fortran and Python examples each took 3 to 7 s in all. A leg in the six-node test Slurm took 2 to 3 s.
