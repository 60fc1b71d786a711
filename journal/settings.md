# Settings name their command

The first idea was that any flag of any command could come from `KEDGE_<FLAG>`. Listing the flags showed why not:

- `--dir` is a node's disk, a local cluster that `kill --wipe` empties, and a store's root. Environment modules also
  like to set `KEDGE_DIR` to the install prefix.
- `--memory`, `--keep` and `--diskless` belong to both `agent` and `local up`. `--nodes` means another thing in each.
- Ranks read `KEDGE_RANK`, `KEDGE_SIZE` and `KEDGE_RUN`, so any command that a job script runs may see them.
- `KEDGE_YES=1`, exported once for a script, would let every later `kedge reset` through.

A list of banned names would go stale with each new flag. So the default is the safe way round: a setting names its
command (`KEDGE_LOCAL_DIR`, `[local]`). Short names remain for what a site really sets once: the agent's flags, and the
store. Consent flags never come from either place.

The file is parsed here, in about 100 lines, because an error should name its line, and should cover sections of
commands other than the one running. TOML would make `memory = 64GiB` a syntax error. `$NAME` is expanded because
`dir = $TMPDIR/kedge` would otherwise create a directory called `$TMPDIR` on the shared file system.

Of 27 generated variants of a sample file (encodings, line ends, spacing, case, quotes), 23 gave the same settings.
Two were refused by line (lone CR line ends, an empty value), and two rightly differed (a key removed, an empty file).
