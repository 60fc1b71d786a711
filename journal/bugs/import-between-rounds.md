# An import was accepted between two saves of a running script

Script: `test/privileged/store/import-between-rounds.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `import --force` is accepted under a running script, which ends with 70 and loses its round.

**Cause,** by the finder's reading. ops/archive/import.go:77.

**Fix.** An import is refused while a `kedge run` that did not start it has the job.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** A script that runs without `kedge run` cannot be seen between its saves.
