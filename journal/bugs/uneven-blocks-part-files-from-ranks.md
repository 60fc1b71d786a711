# Steps with different `-c` part ranks from their `kedge files` directories

A model found it by reading. No job of this size was run.

**How it would show.** Above 32,768 ranks, Slurm deals the ranks in blocks. Where those are unequal, it sizes them by the CPUs of a task. If `kedge files restore` and the model differ in `-c`, some ranks find no files on their node. The manual warned of that, and nothing refused it.

**Fix.** Each such step of `kedge launch` notes its ranks and CPUs. A step of the model is refused if one of `kedge files` with as many ranks had other CPUs, and the other way round.

**Test.** `TestUnevenBlocksOfFilesAndOfTheModelMustHaveTheSameCPUs`.

**Cost.** Such a script is refused even if its directories are on shared storage. The message names the way on.
