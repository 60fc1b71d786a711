# An upgrade from 0.1.0 shortened the store's rule

**Found by** a model that tested the operator's tools.

**How it showed.** A store of 0.1.0 had been kept with `--keep-durable 4`, and one of the four was pinned. Newer agents deleted
another of them as they started.

**Cause.** That release logged no rule, so it is inferred from what the store holds. The inference left pins out, and took one
checkpoint too many for one that awaited deletion.

**Fix.** Every checkpoint from the oldest unpinned one on counts, and the count is never rounded down.

**Tests.** The script, which runs the real 0.1.0.

**Cost.** An upgraded store may keep a few more checkpoints than it was meant to, until `kedge keep` is given.
