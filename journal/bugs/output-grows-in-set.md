# An output was cut after a step too many

Script: output-grows-in-set. A model that tested the launcher found it.

**How it showed.** The model appended one step while a thread wrote the set. After a crash, that step was in the output twice.

**Cause.** One burst of writes was allowed before the set's last open, for ranks that reach a step at slightly different times. A slot that was
written over was also taken to begin at its first close.

**Fix.** The burst must now come before some rank's first file, and that within 250 ms of the set's first. A set begins at the open that led to its
first write. Allowing nothing was rejected: in an ordinary MPI program rank 0 prints the step's line while the others open their files, and sets would
be lost at random.

**Test.** The script and `TestAnOutputThatGrowsDuringASetIsNoticed`.

**Cost.** Without {rank}, the output must stand still from the set's first file on.
