# import-between-rounds

Script: `test/privileged/store/import-between-rounds.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `import --force` is accepted under a running script, which ends with 70 and loses its round.

**Cause,** by the finder's reading. ops/archive/import.go:77.

**Fix.** None has been tried yet, and the script is expected to fail.
