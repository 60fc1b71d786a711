# A checkpoint of GROMACS that lacked a fifth was saved

Script: `gromacs-stump-has-trailer.sh`. A model that tested [the fix for its shorter sets](gromacs-last-set-shorter.md) found it. 0.3.0 saved it too.

**How it showed.** Four writes failed for want of room. The file had 70,720 of 87,120 bytes and its trailer, and the job ended with 0.

**Cause.** With `integrator = md-vv`, GROMACS ignores most write errors. Kedge trusted a trailer at any size.

**Fix.** A trailer excuses only a loss of under 2,048 bytes. A failed write costs a buffer of 4,096, and the sums that GROMACS leaves out took 456.

The bound was at first the whole buffer. A model that tested it showed, in `gromacs-sums-hide-lost-write.sh`, that a file with the sums and one failed write is only 3,632 bytes
shorter than files without them. To trust no trailer was weighed too. But a job's last step usually writes its energies, so most finished jobs would end with 70.

**Test.** Both scripts.

**Cost.** A job with over 2,048 bytes of sums, which is about 128 energy terms, may again need `kedge unpin` after its last set.

**Not covered.** Sums of that size can still hide one failed write, if all of the last eight sets lack them.

Under [the one rule](../one-rule-for-watched-sets.md), a fixed name's size was at first not judged, and the stump was saved again. [A check of the format](../watching-real-models.md#gromacss-checkpoints) now replaces the bound, and both scripts pass with no flag.
