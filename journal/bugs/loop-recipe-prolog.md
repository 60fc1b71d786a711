# A task prolog ended the manual's loop before it began

Script: `loop-recipe-prolog.sh`. A model that checked [the loop's last fix](loop-recipe-on-spare.md) saw it by reading, and the script repeats it.

**How it showed.** At a site whose task prolog prints a line, the job exited with 0 and the model never ran.

**Cause.** The recipe took any output of its `srun` for the mark of the end.

**Fix.** It looks for the mark's name in that output.

**Test.** The script, which takes the loop from the manual.

**Cost.** None.
