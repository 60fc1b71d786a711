# Commands without agents, and on a full store

## Without agents

Agents end with `kedge run`, so the manual's recipe of halt, pin and rollback failed at its second step.

Appending to the log under the last epoch would be unsafe: that epoch's leader takes an entry with its own epoch and nonce for its own.
Starting a throwaway agent would put the login node in the roster and in the placement. So the command claims an epoch, as an
agent does, and marks it vacant. That fences any cluster that is alive after all, and gives a rollback an ID above all that the
nodes hold. The next agents need not wait out a vacant epoch's lease.

`catalog.Decide` turns a command into entries for both paths. They differ only in what they know to be whole. The command
decides before it claims, so a refused one writes nothing. A rollback is saved only with its manifest: logging its gap first
would leave, after a crash, a store whose newest checkpoint is passed over with nothing in its place.

The first command after a job still looks for a leader for 9 s or more. A shorter search would often take an election for the job's end.

## On a full store

On a 64 MiB tmpfs filled by other output, `unpin` timed out and the next allocation could not restore. Both need a log entry.
The stand-in store had hidden this by letting small files through.

| Option | Verdict |
|---|---|
| Delete first, log afterwards | It breaks the order that makes deletion safe, and does not help a restore. |
| Overwrite preallocated files in place | Nobody can take the room in between, but a copy-on-write file system needs new blocks anyway. Not built. |
| One large file of ballast | Whoever filled the store takes all of it at the first use. Not built. |
| Sixteen small files, deleted one at a time | Chosen. Each has room for four entries, and at least 16 KiB. |

A lease is rewritten twice a second, and beside a hungry writer would spend the reserve in seconds. It draws on it only when the
leader's address changes. The reserve is filled again after each deletion and once a minute.

This does not help a user who is over a quota by more than the reserve. It was run on tmpfs and on the stand-in, not on Lustre.
