# An archive was made in a colleague's store

Script: `test/privileged/access/archive-in-strangers-directory.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** A colleague had run `kedge init` on the path. The user filled it, the colleague swapped its directories, and the user's job resumed from his bytes.

**Cause.** The commands checked only the owner of `credentials.pem`, which an archive lacks.

**Fix.** Every command that writes to a store first runs the agents' check of its root and its top names. `kedge archive` also refuses a source whose parts have different owners.

**Cost.** A few calls of `stat` for each command.
