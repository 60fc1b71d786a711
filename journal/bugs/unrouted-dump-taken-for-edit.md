# An SCR dump that was never routed passes for an edit

Script: `test/e2e/scr/unrouted-dump-taken-for-edit.sh`. A model found it, as a tester.

**How it shows.** A model dumps over its restart files by their plain names, and is killed between two ranks. The next restart mixes two steps.

**Cause.** Any change that no route had announced counted as the user's.

**Fix.** [Only a change between two runs is an edit](../scr-loose-routes.md#only-a-change-between-two-runs-is-an-edit). No `kedge run` launches this job again, so the restart fails and asks.

**Cost.** An edit after a crash now needs `KEDGE_REPLACE`, which the refusal names.
