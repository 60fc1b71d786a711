# A checkpoint of GROMACS that lacked a fifth was saved

Script: `test/bugs/review/gromacs-stump-has-trailer.sh`. A model that tested [the fix for its shorter sets](gromacs-last-set-shorter.md) found it. 0.3.0 saved it too.

**How it showed.** Four writes failed for want of room. The file had 70,720 of 87,120 bytes and its trailer, and the job ended with 0.

**Cause.** With `integrator = md-vv`, GROMACS ignores most write errors. Kedge trusted a trailer at any size.

**Fix.** A trailer excuses only a loss of under 4,096 bytes. A failed write costs at least that buffer, and the sums that GROMACS leaves out took 456.

**Test.** The script.

**Cost.** A job with over 170 energy terms may again need `kedge unpin` after its last set.
