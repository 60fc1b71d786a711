# A purge left only the word that the store is new

Script: `test/privileged/store/purge-leaves-new-mark.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (`init`, copy a store in, purge by age).

**How it showed.** The purge leaves only entry 0, and the job starts over from step 0, beside the empty directories of its checkpoints.

**Cause,** by the finder's reading. format/ledger/jobmark.go:26 deletes entry 0 only if the mark is missing. format/ledger/log.go:60 overlooks empty directories.

**Fix.** Every claim on a job that has saved deletes entry 0, and `kedge recover` always claims. Agents also refuse a log of only entry 0 beside the directory of a drain.

**Test.** The script, which fails on 0.5.0.

**Cost.** One more deletion for each claim.

**Elsewhere.** With no claim between the copy and a purge that takes the directories too, nothing is left to tell.
