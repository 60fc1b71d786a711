# Restarts that Kedge is not told of

## An SCR program that makes no restart calls

Such a program opens its files by itself. It was allowed to checkpoint whenever the newest checkpoint lay at its own paths.
The test of that, `counter unasked`, in fact read nothing, started at step 0 and pushed out the saved work.

- Refusing unless `SCR_GLOBAL_RESTART` is set would break programs that the first release ran.
- A pin of the newest checkpoint at each launch keeps one for each of 600 failures.
- Access times say nothing on a file system mounted with `noatime`.
- Chosen: `SCR_Init` loads the checkpoint, and the first rank that has a file watches its files with inotify. One rank only,
  since a user gets 128 instances by default and a node may have 192 ranks. It sees opens on its own node. Not run on Lustre.

An open is not a read, and one rank is not all. It catches the launch that forgot its restart flag, which is the mistake that people make.

## A rank that names no store

It takes the user's only agent, as the first release promised. Beside a live `kedge run`, that is another job's agent.

- The first plan gave `kedge run`'s agents a socket that the search does not match. But a `--launcher` script need pass on only
  `KEDGE_RUN`, so its ranks rely on the search.
- Chosen: agents that `kedge run` starts outside Slurm refuse a rank that names no store, unless its run ID is one of `kedge run`'s.
