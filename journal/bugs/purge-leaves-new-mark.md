# purge-leaves-new-mark

Script: `test/privileged/store/purge-leaves-new-mark.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (`init`, copy a store in, purge by age).

**How it showed.** The purge leaves only entry 0, and the job starts over from step 0, beside the empty directories of its checkpoints.

**Cause,** by the finder's reading. format/ledger/jobmark.go:26 deletes entry 0 only if the mark is missing. format/ledger/log.go:60 overlooks empty directories.

**Fix.** None has been tried yet, and the script is expected to fail.
