# Deleting only what is proven dispensable

## The problem

The sweep deleted every drain directory that the newest log entry did not list. Absence was the tombstone. `cp -r` takes
`checkpoints/` before `log/`, so a copy of a live store has a log that lists checkpoints 3 and 4 beside the data of 1 and 2.
Agents on such a copy deleted both whole checkpoints within seconds. A backup with an older log lost the newer ones.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Explicit tombstones and nothing else | A newer log has true tombstones for 1 and 2. They were earned by 3 and 4, which the copy lacks. |
| Adopt every unlisted manifest at the claim | Retention then deletes the older ones at once, and the log's lost part may have pinned them. |
| Refuse on any unlisted manifest | A crash between a manifest and its log entry is normal, and would stop the job until a person came. |
| Allow one unlisted manifest | Appends can fail while manifests succeed, and a deposed leader can write one late. A count only guesses. |
| Name a drain in the log before its manifest | Chosen. |

The log now has `unfinished`, `tombstones` and `last_drain`. A manifest can appear only in a directory that the log already
names, so an unlisted one with a higher drain number proves that the log is older. A listed manifest that is missing, beside an
unlisted one, shows that it is newer. Agents refuse both. The price is one more log entry for each drain, written while the bundles are.

The check looks for manifests, not bundles. A cluster can die between a tombstone and its sweep, and one missing bundle
would then turn into a refusal to start. The simulation requires that a store which only agents wrote is never refused.

`kedge recover` pins all that it finds. Otherwise retention would be the first thing to run on the rebuilt log.

## What followed

- **A drain resumes.** The next epoch knows the directory and lists its bundles. A deposed leader's sweep could have taken
  that directory for abandoned, so a named directory needs a tombstone even with no manifest. The first version synced the
  inherited names by writing and deleting a marker. The simulation saw a late leader delete it inside a durable
  checkpoint (2 of 1,500 seeds). The marker now stays.
- **Nodes can be ahead of a store** that was put back from a backup. Their records looked like garbage, and IDs would have
  repeated. A leader that sees such a record drops nothing and makes way for a later epoch.
- **Lost is not final.** Retrying the whole restore at every launch would cost a cold read, 2,000 s at Halyard, to learn
  nothing. The log keeps which bundle failed, and a restore or `verify` reads that one first. The other copies of a lost
  checkpoint stay until a newer one is saved or the room is needed.
- **A passed-over pin drains.** It was barred because a durable checkpoint raises the floor of restores. It now drains and
  leaves the floor alone. The simulation's rule "never made durable" became "never made the floor, and durable only if pinned".
- **Dropping copies** read the words of a skip and a counter kept for display. It now reads `Skip.shortage` and `has_saved`.

A wrong guess on the way: when seed 175 never formed a cluster again, the new refusal was the first suspect. The cause was
the lease, which had just been stretched by the time of its last renewal, and that renewal had spanned a freeze. It now takes
the quickest of the last three.
