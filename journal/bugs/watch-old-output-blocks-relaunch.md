# An earlier trial's output stopped a relaunch

Script: `test/bugs/libraries/watch-old-output-blocks-relaunch.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** The program began its output anew over a trial's, and was killed before its first set. The job was given up with 70.

**Cause.** With no checkpoint, an output is cut back to what it held at the first start. Those bytes were gone.

**Fix.** If the job has no watched files to start from, such a file is left as it is. The program has cut it, and does so again at its next first start.

At first the file was moved aside. A model that tested that showed, in `libraries/watch-spin-up-output-moved-aside.sh`, a job that starts from a file of another name, and only trims its output.
It ended with 0, and without the steps that it had kept.

**Test.** Both scripts.

**Cost.** A script that empties an old output only when `KEDGE_LAUNCH` is 1 keeps the failed launch's lines, where it was refused before.

**Not covered.** A job that starts from watched files is still refused.
