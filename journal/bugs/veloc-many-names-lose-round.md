# veloc-many-names-lose-round

Script: `test/privileged/veloc/veloc-many-names-lose-round.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The same loss, for a program with eight histories at their own steps. See [veloc-counter-displaces-round](veloc-counter-displaces-round.md).

**Cause,** by the finder's reading. rounds.go:179, `groupsApart`: with over 8 versions, only the pairs of the newest checkpoint's own name count.

**Fix.** None has been tried yet, and the script is expected to fail.
