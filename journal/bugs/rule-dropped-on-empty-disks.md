# rule-dropped-on-empty-disks

Script: `test/privileged/copies/rule-dropped-on-empty-disks.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With a rule in steps, a lagging store and a state that packs well, the rule's saved checkpoints are deleted because "the nodes have no room", while the disks are 1% full. The disks have 9 states, more than the manual's 8, and not one checkpoint may wait.

**Cause,** by the finder's reading. control/coordinator/collect/keep.go:65 reckons room as the cap over the largest unpacked bundle times the copies, less `--keep` + 2. Disks are charged packed bytes.

**Fix.** None has been tried yet, and the script is expected to fail.
