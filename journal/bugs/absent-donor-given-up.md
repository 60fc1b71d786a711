# absent-donor-given-up

Script: `test/privileged/copies/absent-donor-given-up.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Both old nodes stand still during a hand-over, for 25 times `--restore-wait`. They wake with whole disks, and their run says "handed over". Three kept checkpoints stay lost.

**Cause,** by the finder's reading. control/coordinator/handover/donors.go:26 forgets them, and the release is final.

**Fix.** None has been tried yet, and the script is expected to fail.
