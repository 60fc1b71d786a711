# A stale `KEDGE_LOCAL_DIR` beat `--store`

Script: `env-overrides-store.sh`. A model that tested the operator's tools found it.

**How it showed.** A new job that was given `--store` resumed from a local cluster's job, pushed that job's checkpoints out, and exited with 0.

**Cause.** `kedge run` took the variable whenever it had no hosts, and a local cluster's store then replaced any other without a word.

**Fix.** If the two name different stores, one that was typed as a flag beats one from a setting. If both were typed, or neither, nothing says which
job is meant, so the command is refused before it starts anything.

**Test.** The script.

**Cost.** A shell that has both `KEDGE_LOCAL_DIR` and another `KEDGE_STORE` must now drop one, or give a flag.
