# A colleague's file had Kedge cancel another job

Script: `test/privileged/access/colleagues-chain-file-cancels-job.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** The top of the store was open to a group. A colleague wrote `chain/000001`, and the owner's next `kedge run --chain` ran `scancel` on the job that it named.

**Cause.** The names whose owner was checked were a second list, which lacked `chain` and the notices. The check also ran only as an agent started, which is after the chain is read, and before anything that a colleague writes later.

**Fix.** There is one list of a store's names, in `internal/store/names.go`. A check at the start cannot hold for a name that does not exist yet, so every small file is also judged as it is read, by the owner of the open file: that must be the reader, root, or the owner of the log. This costs nothing for the owner's own files. `scancel` gets only numbers.
