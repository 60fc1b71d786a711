# A script's tasks lost its shell options

Script: `stand-in-drops-shellopts.sh`. A model that tested the fixes to `kedge run` found it. It came with [one of them](submitted-job-loses-variables.md), and was never released.

**How it showed.** A script had `set -e` and `export SHELLOPTS`. Its task went on past an error, and the job ended with 0.

**Cause.** The stand-in for srun ran under `bash -p`, which exports options of its own. Under dash it had lost exported functions.

**Fix.** No shell is in between. The stand-ins for srun and sbatch, and a rehearsal's, [start `kedge` itself](stand-in-real-path.md), which reads their first arguments from a file beside them.

**Test.** The script.

**Cost.** None that is known. They now also work where the temporary directory is mounted `noexec`.
