# A short guide, and promises of three sentences

## The problem

[Four earlier passes](manual.md) had each made the manual shorter, and each fix since had added a clause. The guide's five pages had 4,724 words, and mixed the common case with PBS, chains, diskless nodes and jobs of over 32,768 ranks. The promises had 3,038 words. Promise 3 had seven sentences, and promises 7 and 8 had several paragraphs. The changelog had 20,129 words. A model that ported FESOM2 found no recipe for anything that a campaign does.

A model wrote all that follows. Counts are by `wc -w`, at the first commit of the new pages.

## The options

| Option | Result |
|---|---|
| Pack the sentences | Tried in the earlier passes. Nouns went missing, and readers had to read twice. |
| Drop what Kedge reports by itself | Tried in the third pass. About thirty silent limits had to go back in. |
| Give each fact the page of the reader who needs it, and let the whole grow | Chosen. The guide has about 3,100 words, and the promises 1,260. The reference has twelve more pages, and is longer than before. |

A promise of three sentences cannot hold every guarantee that the old text gave. Dropping those would have weakened it. So the page of promises says that what a feature's page adds is part of the promise, and has a table of those pages. The price is that a tester must read more than one page.

The changelog keeps at most 400 words for each release. The lists of single fixes went, since journal/bugs has each one. The upgrade steps moved to their own page, without about 35 rows that a later release had made moot, such as those for Python's setters. Since any release opens what an earlier one stored, nobody upgrades to a release in between.

## Where each clause of the old promises went

The old text is docs/promises.md in the parent of the commit "docs: rewrite the guide and the promises". Pages are under docs/reference unless they have a path. "Stays" means the same numbered promise.

| Old | Clause | Now |
|---|---|---|
| 1 | Survives one domain or a power cut; record, two verified copies, one synced; outputs synced | Stays |
| 1 | `--diskless` has no synced copy | Stays, and diskless.md |
| 1 | The three cases in which saved means durable | faults.md, "When there is no second domain" |
| 1 | Only a durable one survives two domains or a move | docs/concepts.md, steps 2 and 3, and store.md, "What it protects against" |
| 2 | Shards, then the manifest; chunks checked; a damaged file | Stays |
| 2 | The leader keeps looking; a last look, and a pin read back | store.md, "When it loses a file" |
| 3 | Exact bytes; one checkpoint, also in several steps; same type, shape and order | Stays |
| 3 | A change of order; cells, halos, and cells with nothing saved | layouts.md, "What a restore gives" |
| 4 | The newest in reach; never behind durable; never "no checkpoint yet" | Stays |
| 4 | The waits for replaced, removed and badly connected holders; a reader that is cut off | recovery.md, "How long a restore waits" |
| 4 | A store that is older than the nodes | recovery.md, "When the newest checkpoint cannot be had" |
| 5, 9, 10, 11 | All | Stay, word for word |
| 6 | One copy, 0.5 s, no other wait, required and pinned calls | Stays |
| 6 | Regions that are the same; Fortran and Python; flushing streams | snapshots.md, "The pause" |
| 7 | What room never costs; the skip; caps; giving memory back | Stays |
| 7 | 384 MiB and a quarter; the list of what can go, and its event | memory.md, "When room runs short" |
| 7 | Copies whose record may be away | memory.md, "Copies that no record accounts for" |
| 8 | `--keep`, the rule, pins, drains and restores; no file that Kedge did not write | Stays |
| 8 | VeloC's last common version | veloc-scr.md, "VeloC" |
| 8 | Only Kedge's own two kinds of pin are released; lost ones do not count; only `kedge keep` shortens; room | retention.md |
| 8 | The diskless drain's single copy; all others keep two domains | diskless.md, "The checkpoint in the drain" |
| 12 | Same store, all restored, no earlier step, `KEDGE_REPLACE` | Stays, and docs/integrate.md, "What is refused" |
| 12 | No checkpoint after a failed protect or field, or with overlapping blocks | docs/integrate.md, "What is refused" |
| 12 | No checkpoint if a path was asked for and not written | files.md, "A model that keeps its restart format" |
| 12 | A VeloC name with no version | veloc-scr.md, "VeloC" |
| 13 | Even after a rollback; the three commands wait; status 0 | Stays |
| 13 | A checkpoint of the rule that is out of reach | retention.md, "When the nodes that hold one are away" |
| 13 | `KEDGE_OK` only once logged; missed pins | retention.md, "Pins" |
| 14 | Closed, whole and finished; status 70; outputs; nothing thrown away | Stays |
| 14 | What whole means | watch.md, "Saying what a whole set is" |
| 15 | All | Stays, in another order |
| 16 | No loss, one committer; the release of old nodes; the old one goes on | Stays |
| 16 | Node to node; the checkpoint that it stopped with; old nodes that are away | chains.md, "What a hand-over promises" |
| Table | Out of reach; a save under way; no good chunk; the newest durable lost; empty disks | recovery.md |
| Table | A pin's nodes are away | retention.md, "When the nodes that hold one are away" |
| Table | The store is down, moved or replaced | faults.md, "When the store is down" |
| Table | The store log is damaged; a copy is a job of its own | store.md, the last two sections |
| Table | Most nodes are gone | faults.md, "When most nodes are gone" |
| Table | A second allocation | chains.md, "Taking a job over" |
| Going back | The list, and an earlier step | Stays, word for word |
| Going back | A pin that was passed over | recovery.md, "When the newest checkpoint cannot be had" |
| During faults | Nodes that go on saving | faults.md, "Nodes that do not know they were replaced" |
| During faults | A single copy in an outage | faults.md, "When the store is down", and diskless.md, "When the ranks grow" |
| During faults | Another job deletes durable copies | memory.md, "The directory" |
| Time and memory | A core for each rank; rehearsals | snapshots.md, "The pause" |
| Time and memory | The last 64 MiB; what a diskless agent cannot give back | memory.md, "When room runs short", and diskless.md, "When the ranks grow" |
| Time and memory | A sick disk takes more memory | faults.md, "When a disk hangs" |
| What it holds | Messages, GPUs, the number of ranks | snapshots.md, "Limits" |
| What it holds | Edits under SCR and VeloC; `SCR_CACHE_BYPASS=1` | veloc-scr.md |
| What it holds | A watched program on a lost node | known-issues.md |
| The site | Backups and clocks; the file system; purges | store.md |
| The site | Buckets, credentials, containers, encryption | security.md |

## The recipes

[A script](bugs/campaign-recipes.md) takes their commands from the page, so they cannot go stale unnoticed. The first draft was wrong twice, and only running it showed that.

A branch could be made in two ways. Copying the store and rolling the copy back needs no job, but copies every kept checkpoint, and the credentials. Exporting and importing copies one checkpoint, and is also how a colleague gets it. The recipes show only the second.
