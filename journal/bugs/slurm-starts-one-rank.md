# slurm-starts-one-rank

Script: `test/privileged/launch/slurm-starts-one-rank.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** In Slurm, `kedge run -- ./model` logs "2 ranks on n0, n1", runs one, and ends with 0.

**Cause,** by the finder's reading. internal/launch/site.go:56: in Slurm, every other command is a script.

**Fix.** None has been tried yet, and the script is expected to fail.
