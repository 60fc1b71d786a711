# With LaunchParameters=test_exec, the escort cannot find a program that srun finds

Script: `test/privileged/launch/escort-ignores-test-exec.sh`.

**Found by** a model that tested a fix.

The class is CRASH. The trigger is unusual, and needs no fault.

**The promise:** The escort is meant to find the program as Slurm does.

**How it shows:** `srun --export=OMP_NUM_THREADS=1 model` works by itself. Under `kedge run` it fails with "kedge: start model: No such file or directory", and the status is 70. `SLURM_TEST_EXEC=1` does the same.

**The cause:** With that setting, srun looks its command up on its own PATH. That command is now `kedge`, and the escort searches only the task's PATH, which `--export` has left out.

**It is a regression,** from 963ce348.

**A small fix:** Have `slurm.Escorted` look the program up too, and let the escort fall back on that path.

**Fix.** A program that is named with no directory gets no escort if srun does not export all variables.

**Test.** The script, which was expected to fail before the fix.

**Cost.** Only the library's witness sees a signal to such a step.
