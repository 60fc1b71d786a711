# A program named 2 broke mpirun -np 2

A model that tested `kedge run` listed it as a lead.

**How it showed.** With a program named `2` in the working directory, `mpirun -np 1 a : -np 2 b` was read wrongly.

**Cause.** The options that count ranks were not in the list of those with a value, so Kedge looked for a program of that name.

**Fix.** They are in the list.

**Test.** `TestACountIsNoProgram`, which failed before. **Cost.** None.
