# Leads about crashes, hangs and sick machines

A model tried these on the real programs, unless the line says otherwise. One that did not show was run once.

| Lead | Outcome |
|---|---|
| A restore falls back for one reader's fault if there is no bystander. | It showed, and is fixed for [other readers](bugs/second-reader-cut-off.md) and for [holders](bugs/only-holders-beside-deaf-reader.md). |
| A proxy's maintenance page is believed. | It showed, for writes too, and is [fixed](bugs/maintenance-page-believed.md). |
| A table that the agent cannot open pins its buffer. | It showed, and is [fixed](bugs/unopened-table-pins-buffer.md). |
| Full disks make healthy nodes sick. | It showed, and is [fixed](bugs/full-disks-evict-healthy.md). |
| With one domain, a node that loses the store stops the saves. | It did not show. With that node's mount failing, three more saves took 1 s. With it hanging, they took 33 s. |
| A blip of the leader's rack loses work if the spares can take the whole job. | It did not show in five cuts of 1.5 to 8 s. Both relaunches resumed from the last saved step. |
| A rack that drops only large packets is found late. | It showed, and is [fixed](bugs/rack-drops-large-packets.md). |
| A restore on another layout can get an abandoned buffer. | By the code, [the pin's fix](bugs/pin-gets-abandoned-buffer.md) covers it. It was not run. |
| A restore from N rows to N columns plans N squared moves. | It showed, and is [fixed](bugs/reshard-plans-n-squared.md). |
| One lost answer ends the care of the credentials. | By the code, each request to a bucket now has a limit on its silence. It was not run. |
| On another layout, a cut-off reader fails every restore. | It showed, and is [fixed](bugs/reshard-reader-cut-off.md). |
| With two racks, a flapping rack of spares is never called sick. | It now is, by [the rule for a lossy link](bugs/two-racks-one-lossy.md). The first four of eight flaps still cost a relaunch each. |
| A node is blamed for its diskless partner's late call. | It showed, and is [fixed](bugs/late-partner-blames-node.md). |
| Resets stop a diskless job's saves. | It did not show. With 56 resets in a minute, every 5 s had three saves or more. |
| An idle leader that stands still for 0.8 s at a time keeps the lead. | It showed, and is [fixed](bugs/stuttering-leader-stays.md). |
| Of two racks that lose each other, the smaller keeps the lead. | It did not show under `kedge run`. With racks of four and two, ten more were saved after 15 s. |
| Saves nearly stop at 33% loss with too few spares. | It showed. They now [go through the store](bugs/lossy-rack-without-spares.md), about once a minute. |
| Commands keep a successor from starting. | It showed, and is [fixed](bugs/commands-keep-successor-out.md). |
| An abandoned upload may send reused memory to a server that ignores sums. | Such a server is lent no memory. But damage on the way to it showed, and is [fixed](bugs/s3-server-ignores-sums.md). |
| One file on a dead server stops the patrol. | It showed, and is [fixed](bugs/patrol-hangs.md) for up to 31 such files. |
| An upload fails where `splice` is forbidden. | It showed, for the plain wire too, and is [fixed](bugs/splice-forbidden-stops-drain.md). |
| A firewall for datagrams hides a lossy rack. | It showed, and is [fixed](bugs/blocked-udp-hides-loss.md). |
| A rank that grows by much before each call has calls skipped. | It showed on small pages, and is [fixed](bugs/resized-state-never-saves.md) for both sizes of page. |
| A broken answer, or a second of 503, fails an export or a verify. | A verify got over three broken answers. The 503 showed, and is [fixed](bugs/s3-slowdown-fails-export.md). |
| `kedge run` says that spares leave none of the 1 nodes. | It showed, and is [fixed](bugs/paused-cluster-taken-for-none.md). |
| A rollback on a failing store holds up all restores. | It does, and that is right: a restore could only take the checkpoint that the operator has rejected, or one that the next allocation would not know of. The status said "a rollback waits for the store, so nothing can be restored". The restore ended within a second of the store's return. |
| After nodes return with empty disks, a restore waits out `--restore-wait`. | It waited just those 20 s, and the status said why. Nodes may have joined of which only those disks knew, and [nothing tells the two cases apart](bugs/unlogged-nodes-not-awaited.md). |
| A leader that is cut off just after another rack has thawed keeps the lease. | It did not show. With 9 nodes, ten more were saved after 16 s, whether the rack had been frozen for 10 s or 75. With racks of 6, 5 and 7 it took 6 s. |
| With four clusters on one core, `kedge run` finds no leader. | It did not show with four of 16 nodes. All four jobs ended with 0. |
| An agent that is restarted on an old disk never joins. | It did not show in 12 restarts among 20 nodes. |
| A healed cut keeps the racks on its list from the lead. | By the code it does, until the sick rack's rest is over. To give them the lead was built and taken back: while the cut lasts, that would take the sick rack's ranks from a job that still has them. A leader that cannot commit resigns anyway. The trial found [two](bugs/rack-cut-from-its-partners.md) other [bugs](bugs/cut-and-lossy-racks-hide.md). |
| A lossy node with no soundings gets a vote. | By the code, every node of a large rack [now has soundings](bugs/lossy-node-in-large-rack.md). It was not run. |
| With 2.65 states free, a state that packs a little worse than to half skips its third call. So does one node that packs badly. | It does, at 1.86 times. That is a full tier: the ranks were told, and the status said that 1.4 GiB would do. `diskless/uneven-load-is-told.sh` shows the same of one node. |
| Ranks that grow are killed beside diskless copies that the store lacks, on a former spare too. | It was not run. The only other course is to drop a saved checkpoint's copies, which promise 7 forbids. |
| Ranks that take the last margin within 10 ms are killed. | It was not run. The kernel does not ask the agent first, and no margin is enough for every speed. |
| The memory bound is not enforced, and a node with a sick disk has none. | `agent-memory-slow-disk.sh` holds it to what the manual allows. [A hard limit was tried](bugs/limit-stops-sick-node.md), and stopped the saves for good. |
| A lone partner holds lists of regions that no cap counts. | It did not pass its bound. The one partner of six nodes, with 3 million regions in all, peaked at 154 MiB after one checkpoint. By the code, those lists are still not counted. |
| A rank that the agent cannot see dies just after it takes a buffer, which then stays. | It was not run. The agent cannot tell that from a rank that has lost its socket and still writes, and [to use the buffer again](bugs/no-pidfd.md) could spoil a snapshot. |
| A part outlives its upload's abort. | It was not run again. Only the server knows when such a part has ended, and its rule for old uploads frees the room. |
| The record layer has had no outside review. | It still has had none. No flaw is known. |
| A diskless first save is slow, full nodes lose over 2%, and large nodes are untried. | These were not run. They need whole machines, and are matters of speed. |
| Large orders delay the heartbeats, or a living node is taken for dead after a frozen leader. | It did not show with 1,100 emulated nodes and a leader on two cores of a loaded machine. There was no false death, and saving resumed 3.6 s after the leader fell silent. |
| A lossy leader costs more than 15 s. | With 20 nodes, and its rack losing half, 25 more were saved within 17 s. |
| A cut-off half with a save under way keeps the lease. | It is [fixed](bugs/half-with-open-save-keeps-lease.md). |
| With a second fault, or on diskless nodes that lack memory, saves and restores wait for a store that is down. | It was not run. Only the store can then show that no other allocation has the job, or has the only copy. The promises list these waits. |
| Cancelling the old Slurm job in a hand-over delays the restore by 30 s. A frozen leader of 8,192 nodes costs 10 to 14 s. | These were not run. Both waits end by themselves. |
| Borrowing tries each spare of a dead rack. | By the code, [such a rack now comes last](bugs/borrowed-spares-leave-one-rack.md). It was not run. |
| A firewall blocks only the connections between a rack and two others. | It showed, and is [fixed](bugs/rack-walled-from-its-partners.md). Thirteen other cuts and losses among 19 or 20 nodes each cost under 20 s. |
| A node's own earlier saves, or copies that do not move, get a healthy node blamed. | Earlier saves did not, in 104 runs with a backlog. But [one slow save](bugs/one-slow-save-evicts-healthy.md) could, and [copies behind a firewall](bugs/rack-walled-from-its-partners.md) did. Both are fixed. |
| In a backlog, a slow node is forgiven at each save after the first. | It showed in those runs, and is left. The others' times include their wait for it. To time each save apart would come close to [blaming a healthy node](bugs/one-slow-save-evicts-healthy.md). |
| A start beside agents that thaw after a long freeze exits with 10. | It did not show in 50 runs: after 12 or 30 s of freeze, and with thaws from 0.3 to 33 s after the start. Sixteen aimed at the moment when the new agent takes the store. |
| On a crowded machine, `lasting-refused-node` has four new epochs. | Four runs had none. By the code, the refused node claims one whenever the lease stands still for 1.25 s, and the others take the store back. Two stalls of the leader would so give four. That was not run. |
