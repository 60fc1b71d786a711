# failed-keep-drops-owed

Script: `test/privileged/copies/failed-keep-drops-owed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `kedge keep 2 --yes` times out on a read-only store. The next allocation has the long rule still, but three saved checkpoints that it names are gone, unlisted. `drain --wait` gives 0.

**Cause,** by the finder's reading. control/coordinator/collect/keep.go:15 goes by the rule that the store log has yet to get.

**Fix.** None has been tried yet, and the script is expected to fail.
