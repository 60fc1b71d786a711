# Only `kedge init` makes a store

**The problem.** Up to 0.4.0 an empty directory was a new store. A bare mount point and a purged store are empty directories too, so the job started from step 0 and exited with 0.
Three fixes had gathered evidence against that: a note on each node, `/etc/fstab`, and a note in the home directory. Each left a case with no evidence, and two refused a right job.
A first run and a lost store look alike from the node, so the interface had to change.

**What marks a store.**

| Option | Why not |
|---|---|
| The credentials | The leader rewrites them every hour, so they are the last files that a purge takes. The store would then look new. |
| A marker file that stays | The same, if it is kept young. If not, a purge of it alone stops a healthy job. Old stores lack it. |
| A vacant entry 1 in the log | It shifts every number, and the code takes "no entry yet" to mean that no agent has come. |
| **Entry 0, deleted before the first save** | Chosen. |

So a store is its log. Every store that a cluster has used has one, whatever the release. After the first save, no subset of the store's files says "new".
`init` is one exclusive create, so it cannot be left half done. The agents still make the credentials, which they must be able to do anyway for a change of key.

**A job script that runs `init` each time** fails at its second run, so nobody keeps it. With `|| true`, it would make a store in a bare mount point. Nodes with undrained copies for
that place then refuse it. Nodes whose copies are all durable accept it, since `rm -r` and `init` is how people start afresh, and nothing is lost. Copies that 0.3.0 or earlier left do not say where their store was, and cause no refusal.

**The way on.** The first message said "run `kedge recover`". On an empty store that command wrote nothing and said that the store was ready. The nodes' copies were out of reach too,
since their directory is named from an identity that went with the purge. Each node now keeps that identity, and `recover --from` begins a log from it and from a commit record.
The record gives the job's name, so the log says that the job has saved, and a start on other nodes fails rather than begins again. Letting agents adopt any old directory for the same path was rejected: there may be several.

**One probe.** The doctor had tried an exclusive create, but never read the file back, so a link to nothing passed. `store.Probe` serves `init`, the doctor and `kedge run`. The last is needed because `init` runs on a login node,
whose mount may differ. A full or slow store passes there, since a job must still be restored from it.

**What one machine cannot try.** A real `weed mount` passes the probe, and serves one node. Across two mounts, both of two racing links succeeded in 89 of 100 tries. Four nodes then hung in 3 of 3 first runs:
their race for the credentials left them with different ones, or left a mount hanging. Having `init` make the credentials would hide that, and leave the log's claims just as unsafe.
So the first agents read the credentials again for 7 s, and name the fault if they have changed. That was expected to catch it, and did not: in four more runs a mount hung first, each time.
The check stays for file systems that are not known, and this one is refused by its type.

**Deleted:** the package `whereabouts`, and the reading of `/etc/fstab`.
