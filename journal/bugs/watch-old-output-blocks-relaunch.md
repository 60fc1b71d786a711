# An earlier trial's output stopped a relaunch

Script: `test/bugs/libraries/watch-old-output-blocks-relaunch.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** The program began its output anew over a trial's, and was killed before its first set. The job was given up with 70.

**Cause.** With no checkpoint, an output is cut back to what it held at the first start. Those bytes were gone.

**Fix.** If the job has no restart files to start from, such a file is moved aside, as one that the launch had made.

**Test.** The script.

**Cost.** None that is known.

**Not covered.** A job that starts from restart files is still refused. Its program may have only trimmed the output, as GROMACS does, and then the rest is needed.
