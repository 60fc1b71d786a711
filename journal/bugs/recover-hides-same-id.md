# `kedge recover` did not tell of a checkpoint whose ID another had

Script: `recover-hides-same-id`. A model that tested backups found it.

**How it showed.** A job had gone on from an early backup, on other nodes, and had given an ID out again. A later backup was then copied over the store.
`kedge recover` listed the backup's step 20. Step 9000 lay whole beside it, and no command showed it.

**Cause.** The log lists one checkpoint for each ID. Nothing deletes the other, since it has no tombstone.

**Fix.** `kedge recover` names each such directory with its step, and says how to make a store of it. A new ID would need a new manifest, and would say nothing of which history is wanted.

**Cost.** One more listing of each checkpoint's directory in that command.
