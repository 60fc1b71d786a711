# A VeloC program's dump over its routed file passes for an edit

Script: `test/e2e/veloc/veloc-dump-taken-for-edit.sh`. A model found it, as a tester.

**How it shows.** A model dumps a later step to the plain name of a version's file. One rank dies first, and the relaunch gives that version steps 15 and 10, with status 0.

**Cause.** Any later change of a placed file counted as the user's.

**Fix.** [Only a change between two runs is an edit](../scr-loose-routes.md#only-a-change-between-two-runs-is-an-edit). `veloc-who-changed-the-file.sh` has each row of that rule. A run that has been asked cannot go back to an older version instead.

**Cost.** An edit after a crash now needs `KEDGE_REPLACE`, which the refusal names. Each process that routes files writes one more note as it starts, and as it exits.
