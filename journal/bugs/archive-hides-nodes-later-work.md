# A store made from an archive hid the nodes' later work

Script: `test/e2e/export/archive-hides-nodes-later-work.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** After a purge the store was made again from its archive, at the same path. The job resumed from the archived step, with no word of a later pin on the nodes' disks.

**Cause.** Undrained copies for an earlier store at the same place barred a start only if the new store had never saved.

**Fix.** They also bar a store that `kedge archive` has filled, until its own job has saved, and after that if they have an epoch in common with it. Barring every store was tried first, and brought `old-trial-stops-job` back. The refusal names `kedge recover --from`, and the script follows that advice to the later step.

**Cost.** Whoever gives that work up must delete its directory on the nodes.
