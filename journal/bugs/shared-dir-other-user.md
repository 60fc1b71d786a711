# Directories that another user made first

Scripts: `shared-dir-other-user` and `premade-dir-other-user`. A model that tested the operator's tools found both.

**How it showed.** In a node's scratch space with mode 1777, a second user made the job's `store-*` directory before the job did, with empty
`.part` files in it. The agent reused those files, so the stranger could read the state and delete the copies. Likewise `kedge local up` took
over a `--dir` with a secret that the stranger had chosen, and the stranger exported the job.

**Cause.** Every directory was made with a call that succeeds if the name exists. Three places checked what they had got (the socket's
directory, the default `--dir` and the credentials), each by its own rule, and the others checked nothing.

**Fix.** `vfs.CheckOwn` is the one check. It covers `--dir`, a store's home in it, the socket's directory, the store's root and its four
directories, the credentials, the served store's secret, the dashboard's token, and a local cluster's directory and `cluster.json`.
[Whose directory it is](../whose-directory.md) has the rule and the stricter ones that were turned down.

**Tests.** The two scripts, and `own_test.go` in `internal/base/vfs`.

**Cost.** A few `lstat` calls at the start. A stranger who takes a name first can still keep one agent from starting, but the message names the
directory. A secret that others can read, and a `--dir` or store that belongs to another ordinary user, are now refused.
