# One unreadable file stopped an agent or an allocation

Scripts: `unreadable-manifest-blocks-start`, from a model that tested the control plane, and `record-io-error`, from one that followed up other testers' leads.

**How it showed.** An I/O error on an old pin's manifest kept every later allocation from serving, though its `.copy` was good. An I/O error on one
commit record kept that node's agent from starting. With wrong bytes in either file, all was well.

**Cause.** The code knew "missing" and "damaged", and gave up at any other error.

**Fix.** The twin is tried after any error. The pair counts as missing or damaged only if that is known of both, since "missing" would confirm a fenced
leader and "damaged" would fence a good one. `kedge verify` writes an unreadable twin again, and an unreadable lease counts as none. A node skips a record or
its notices that it cannot read, and leaves the file.

**Tests.** `TestAnUnreadableTwinIsNeitherMissingNorDamaged` in `internal/format/ledger`, and the scripts.

**Cost.** In an outage, each read of the log fails twice. If both twins of a listed manifest are unreadable, agents still cannot start until one is mended or removed.
