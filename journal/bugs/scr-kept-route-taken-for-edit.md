# An SCR dump to a path that was routed long before passes for an edit

Script: `test/e2e/scr/scr-kept-route-taken-for-edit.sh`. A model found it, as a tester.

**How it shows.** A model routes its restart file once as it starts, and dumps there after a checkpoint. One rank dies first, and the ranks restart from steps 15 and 10, with status 0.

**Cause.** A route was announced only once a checkpoint had been placed, and only until the next dataset. Any other change counted as the user's.

**Fix.** [Only a change between two runs is an edit](../scr-loose-routes.md#only-a-change-between-two-runs-is-an-edit).

**Cost.** An edit after a crash now needs `KEDGE_REPLACE`, which the refusal names.
