# env-overrides-store

Script: `tools/env-overrides-store`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 1 (plain use).
- Promise: O17 (flags beat the environment), P12a, P13b.
- For users: while KEDGE_LOCAL_DIR is set, `kedge run --store X` silently ignores X, resumes from the local cluster's job, pushes that job's checkpoints out, and exits 0 with nothing in X.
- How it showed: the cluster's job had steps 100 and 200. A new job given `--store other` restored step 200, left steps 202 and 203 in their place, and `other` was never made. `--agent` is dropped as well.
- Cause: cmd/kedge/run.go:136-137 takes KEDGE_LOCAL_DIR whenever no hosts are given, and internal/launch/site.go `openLocal` overwrites `Store`. `Config.complete` does not refuse `--store` with `--dir` either.
- Fix: do not take KEDGE_LOCAL_DIR (or KEDGE_RUN_DIR, or `dir` from a file) if `--store` was given as a flag, and refuse a `--store` flag that differs from the store of a `--dir` flag.
