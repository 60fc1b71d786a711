# Recovery confirmed its pins before they could outlast a power cut

Script: `test/e2e/store/recover-does-not-settle.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** On a store that syncs no names, such as BeeGFS, `kedge recover` listed everything as pinned and returned at once. A power cut at the store then took that entry, and the job deleted the checkpoint.

**Cause.** Only the commands that amend a store, and `kedge archive`, waited for the store to settle.

**Fix.** They share one wait, which `kedge recover` also makes before it prints its list, and `kedge verify` after it has logged damage.

**Cost.** Those two take 35 s longer on such a store.
