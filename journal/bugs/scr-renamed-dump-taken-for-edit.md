# An SCR dump to a path whose file was just moved away passes for an edit

Script: `test/e2e/scr/scr-renamed-dump-taken-for-edit.sh`. A model found it, as a tester.

**How it shows.** A model renames its last restart file, routes the name, and dumps there. One rank dies first, and the ranks restart from steps 15 and 10, with status 0.

**Cause.** A path with no file was not announced, though the table still called it placed.

**Fix.** [Only a change between two runs is an edit](../scr-loose-routes.md#only-a-change-between-two-runs-is-an-edit).

**Cost.** An edit after a crash now needs `KEDGE_REPLACE`, which the refusal names.
