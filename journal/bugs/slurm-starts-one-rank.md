# In Slurm, a program with no srun ran as one rank of several

Script: `test/privileged/launch/slurm-starts-one-rank.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** In Slurm, `kedge run -- ./model` logs "2 ranks on n0, n1", runs one, and ends with 0.

**Cause,** by the finder's reading. internal/launch/site.go:56: in Slurm, every other command is a script.

**Fix.** The agent refuses a run of one rank whose process is the very command that `kedge run` started to launch several. That comes before it can save a checkpoint of the wrong size. To refuse every run of one rank would also have caught a script's `srun -n 1`.

**Cost.** A serial program in a job of several tasks needs `--ranks 1`.
