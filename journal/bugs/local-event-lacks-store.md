# An event of a local cluster named no store

Script: `test/e2e/launch/local-event-lacks-store.sh`. A model found it in release 0.7.0.

**How it showed.** With `kedge run --dir`, `$KEDGE_STORE` and the event's `store` were empty, so a hook that called `kedge` failed with "no store".

**Cause.** The hook was given the value of `--store`, which a local cluster does not need.

**Fix.** It is given the job's store.

**Cost.** None.
