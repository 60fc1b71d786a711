# `known-as` made a store pass for a copy, and a copy for the store

Scripts: `s3-known-as`, `s3-namesake-killed`. A model found it, by following the manual's advice for gateways on a job that had already run.

**How it showed.** With `?known-as=site` added, the next allocation resumed from the last durable step, and said nothing of a newer one on its disks.
A copy under another prefix, whose URL kept the setting, reached the original's agents, and its `kedge reset` deleted their checkpoints.

**Cause.** The setting replaced the whole location, which is all that tells a store from its copy.

**Fix.** It names only the server, so the bucket and prefix always count, and a new name is refused like a new address.
Commands at another address now name the setting too, where they had said that no agent had used the store. `kedge export` had taken an older checkpoint there in silence.

**A URL is not the whole name either.** When watched jobs ran side by side, each with its own MinIO, they killed each other's ranks as leftovers. A watcher now reads a process's URL with that process's own endpoint.

**Nor was it for a rank** (`s3-namesake-socket`, found by a model's reading). Two such jobs have one default socket. The second agent was refused it, but a rank that was started by hand then restored the first job's checkpoint and saved into its store,
since the agent compared only the text of their names. A rank's greeting now has its server, and a rank that has none is refused unless `kedge run` launched it. The socket's name still leaves the server out, since one server may have many addresses.
Reading the rank's variables from /proc was the other choice, but that misses what a program sets for itself.
