# keep-preview-omits-owed

Script: `test/privileged/copies/keep-preview-omits-owed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a slow store).

**How it showed.** `kedge keep 2` says "it would delete no checkpoint now, so give --yes". With `--yes`, four saved checkpoints that waited for the store go at once.

**Cause,** by the finder's reading. control/catalog/retain.go:168 names only durable ones.

**Fix.** None has been tried yet, and the script is expected to fail.
