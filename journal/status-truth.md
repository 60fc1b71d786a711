# Status that is true when the job stands still

**Problem.** The verdict judged checkpoints only. A job with no spare, or one that `kedge run` had given up on, had a whole
checkpoint and no connected rank, which is also what a finished job looks like. So the screen, the page and the metrics
showed OK. Worse, the agents end with `kedge run`, and the only alert for a missing leader looked back one hour: by the
morning it had resolved itself.

**Who knows the job's state, and how it gets out.**

| Option | Outcome |
|---|---|
| `kedge run` sends its state with each status poll, and the leader keeps it | Proposed, not built. It dies with the agents, which is the case that matters most, so a second path would still be needed. |
| A field of the store log | Not built. Only a leader appends, and `kedge run` gives up when there is none, too. |
| One small file in the store, written by `kedge run` | Chosen (package notice). One path, with or without a leader. |

The file is best effort, so the verdict does not rest on it alone: the leader now reports that a run lost a rank or a
node, and a broken run with no successor is critical whoever launched it.

A notice has to lapse when the job goes on without `kedge run`. The first draft stamped it with one number, on the wrong
guess that runs and checkpoints count in one series; they have two. A higher run number in the store log proves nothing
either, since ending a run takes one. So with a leader, a newer run outdates the notice; with none, it takes a newer
durable checkpoint as well, or a reset.

**Other false greens**, found by reading the leader's state against the verdict: ranks that go on under a refused run; a
drain that moves no byte; pins that are skipped, out of reach or short; a full disk; a store error that every lease
renewal cleared. "Nothing saved" turns critical after three skips, or after an hour and three of the job's own intervals,
because a job need not follow the advised one.

**Blame.** A launcher answers one death by killing every rank, so "ranks died" named every node. It now counts only on a
few nodes, or on the one whose rank died first, and never beside a dead node.

**The page.** A hung connection fires no event, so staleness goes by a timer (6 s), apart from the request's own timeout.
To keep a selection, pausing the refresh while text is selected was rejected: a forgotten select-all would freeze the
page. The page is patched in place instead, with keys on rows, and the selected node is never moved. `--dump-dom` could
test none of this, so the tests speak the DevTools protocol over Chromium's pipe, which needs no module.

**Alerts.** A real Prometheus scrapes a real cluster through running, out of nodes, no agents, gave up and halted, with
the shipped rules unchanged; it checks which conditions hold. `promtool` checks the waits, which are minutes long.
Nothing had watched the dashboard process itself, whose death silenced every rule.

## A verdict that outlives its leader

Trials found six false verdicts. Three had one cause: whether a run was broken was a flag in the leader's memory, set once and
never cleared. A new leader lost it, so a dead job turned green. It never learnt of ranks that died with the last leader, so a
frozen leader gave only a warning. And a node that thawed left the flag set while the job saved.

| Option | Outcome |
|---|---|
| Work it out from the nodes' reports alone | Not possible. A node forgets a run soon after its ranks have gone, so a finished run and a dead one look alike. |
| Call a run broken whenever a rank is missing | Not built. Ranks open and close at different times, so each start and end would be critical. |
| Log the flag | Not enough. Nobody is left to set it when the leader's own node has ranks. |
| Log a standing: partial, whole or broken | Chosen. It costs two entries in a run with no fault. A new leader that finds the run logged as whole, with ranks missing and a node newly gone, knows that it broke. |

One case stays wrong: a job that ends cleanly in the very seconds in which its leader dies is called broken, unless `kedge run` says that it finished.

Two more were moments between a decision and its entry in the store log. The job had a name before its first checkpoint was
listed, which read as "nothing can be restored". The floor rose with a manifest before that checkpoint was durable, which hid
every durable one. Reading for others of the kind found that a new leader called all checkpoints unreachable until the nodes had
connected, and that a run which saves on in a new epoch was called critical.

**Cost.** A job that started over had restored nothing, so nothing counted as redone. The pauses of skipped checkpoints were not
counted either. Kedge's own cost is now shown apart from redone work, because the first is what a site holds against its limit.

**The check.** The fault suite now looks at the status four times a second, and the checker holds each verdict against what the
ranks saw. It allows 5 s for a fault to show. It sees the leader's verdict only, and not the notice of `kedge run`.
A run of the whole suite passed it, and it caught a standing that was planted never to clear.

It then failed once, behind a one-way cut: the status was ok after 5 s of skips. That record was not kept, and 22 more runs with one-way cuts did not
repeat it. Reading them showed two ways to it, and both were closed. A leader whose nodes answer late waits up to 15 s for them, and said ok
meanwhile; it now warns after 2 s. And when the cut ends, an old checkpoint is saved that the ranks may never hear of, since they are told
only of the newest. The checker missed such a save if only a list had shown it.
