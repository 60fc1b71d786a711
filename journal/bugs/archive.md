# Scripts of `kedge archive`

These test [the archive](../an-archive-is-a-store.md), and are no bugs' accounts: `test/e2e/export/archive-outlasts-its-job.sh` and `test/e2e/export/archive-is-interrupted.sh`.
