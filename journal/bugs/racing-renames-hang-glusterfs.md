# A new job hung GlusterFS, whose links were not exclusive either

Scripts: `racing-renames-hang-glusterfs`, `racing-writers-hang-glusterfs`. A model found it, by trying the main job on a volume with two bricks.

**How it showed.** One start in four never ended, and an agent survived SIGKILL. With one brick, 442 starts in a row had no trouble.

**Cause.** The kernel's stacks showed several agents in `rename`, waiting for GlusterFS 10.3. Each agent of a new store wrote `identity.pem`, and so renamed a file to that one name
at the same moment. That had seemed harmless, since all wrote the same bytes. The mounts never answered again for that directory.

**Fix.** Agents create the file with an exclusive link, as they do the credentials, after deleting one that is wrong. Only the leader replaces it.

**The hang had hidden worse.** With that fix, 3 starts of about 90 failed because the agents disagreed on the store's identity. Six clients then raced bare `link` calls,
and 12 of 600 races went wrong: two won, or a loser found no file, an empty one, or another error. The log's fence rests on that call, so two leaders could have written one entry.

**Second fix.** GlusterFS picks a brick by a file's name, but hashes `.NAME.SUFFIX` as `NAME`, for rsync's sake. With such temporary names none of 600 races went wrong, so `Create` now uses them.
The guess that this would cure the renames too was wrong: alone, it hung in 10 runs of 10.

**Test.** The script, and a unit test of the name. The main job on GlusterFS now has two bricks too.

**The whole kind.** Two nodes still renamed to one name in a hedged drain, and with a lease or a log's twin at a change of leader. Another model raced bare calls behind a barrier:

| Clients, and what they do | Result |
|---|---|
| 2 rename to one name | 400 rounds pass |
| 2 do so, and then sync the file, as Kedge does | A hang in round 11 |
| 3 and 6 rename to a new name | A hang in rounds 26 and 5 |
| 6 rename to six names in one directory | 200 rounds pass |
| 6 take turns by an exclusive lock file | 200 rounds did not end in 100 s |
| 6 take turns by `fcntl` | 200 rounds pass |

So on GlusterFS each rename in a store locks a byte of one empty file. The lock ends with its process. A frozen holder is waited for only a few seconds, as no answer depends on the turn.
Other file systems go without, since it costs three calls, and Lustre is often mounted with no locks. Linking first, and renaming only over a file that exists, would not have helped the lease.

**Racing for a directory.** The main job's rare failure was something else. In 2 of 31 runs on a busy machine, every node got `stale file handle` for one drain's directory, for good.
The two bricks had different IDs for it. Nothing more became durable in two minutes, and a new allocation waits for a directory that it cannot list.

The first guess was a brick killed within a `mkdir`, so the script was changed to let the bricks end their calls. It then failed before any brick was killed, and that change was taken back.
The bricks' logs show a lookup that met the new directory before it had its ID. With a pause of 10 ms after each of the bricks' `mkdir` calls, four writers ruined the very first.

So a turn covers the look as well as the `mkdir`, for all of a drain's directory, and `kedge init` makes the directories at the top.
A reader takes no turn. It looks for a drain's directory only after a listing has shown it, or for a drain that was cut short.

**Not tried.** Replicated volumes, and a volume that is being rebalanced.
