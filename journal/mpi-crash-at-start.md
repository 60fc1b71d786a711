# Open MPI sometimes crashed the Slurm tests' programs at their start

A test in `test/slurm` failed now and then, since a rank of its plain MPI program had a segmentation fault at address 0.

**Cause.** It is not Kedge's. A loop of `srun` with no Kedge, on a busy machine, crashed once in 554 starts of six ranks, with Open MPI 4.1 and Slurm 22.05.
The core file has the rank in `MPI_Init`, waiting for the exchange of addresses. Its TCP transport had received a message, and called that kind's handler, which was not registered yet.
So another rank had left `MPI_Init` and sent. Why the barrier at the end of `MPI_Init` had not held that one was not found.

**What the tests do.** `testdata/start.c` keeps each rank in `MPI_Init` until all have finished it, by a read lock for each on one directory. No assertion or limit changed.
The same loop then made 414 starts with no crash, which is too few to prove it.

**Rehearsals.** The ranks at first counted themselves in a file, which a rehearsal does not let them write. `TestRehearsalWithNoNamespace` then failed once: one task ended with 139, and the others could not connect to it.
The first guess was that the rehearsal's kill had crashed it. But its log shows that the job failed before any kill.
So it was most likely this crash, though no core file was kept. The guess did lead to [a real bug](bugs/crash-outruns-news-of-death.md).

**Not covered.** The script tests do not use it.
