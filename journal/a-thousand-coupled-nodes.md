# 1,000 coupled nodes, with default settings

Earlier runs ([scale.md](scale.md)) had ranks that never waited for each other, ran as root at nice -15 with `cow`, and capped
the agents' memory, their threads and TCP's send buffers. This one drops all of that. Ranks meet every 100 ms in a tree of TCP connections
(`lab/barrier`), and rank 0 says at a barrier when a checkpoint is due. They sleep between barriers, as eight share three cores,
so the run shows recovery and time to saved, and not runtime lost.

125 VMs of 3 cores held 8 nodes each, in 31 racks, and 32 more served a stripe of 26 MB/s. The build was fe7ab29, and for the cold restore 5b66abe with the fix below.
There was one run. A power cut drops unsynced writes only on one disk of a VM, which had room for two nodes of the eight; the rest were only killed.

## Where the time went
- **Saves: the slowest link.** Plain TCP of the same bytes between the same partners took 5.5 s on the fastest machine, 10.6 on the median and 21.8 on the
  slowest (one trial, with the system's BBR; agents use Reno). Eleven saves took 20.5-26.8 s, median 22.3. With one agent running a tenth of the time: 20.5-22.3.
- **The first save of new agents hedges everywhere.** All 1,000 called their partner slow within seconds, since with no habit they assume 250 MB/s and
  had 10 to 35. Those saves still took 20-21 s. The one after the cold restore had not ended after 44 s, when the run was stopped; 128 other VMs had just begun to time their links.
- **A rack, destroyed 3-6 s into a save: 24.2 s** from the relaunch, with no store reads. Survivors read their disks, as the open attempt had taken their buffers.
  Three trials of plain TCP on the rack's four links gave 10.8 s, 18.3 s, and one that was cut off at 35 s. So the ratio is somewhere from under 1 to 2.2, and the
  target of 1.25 is not shown. The earlier run's 9.1 s was on other links.
- **The next save took 44.7 s** (34 against 15 in a rehearsal of 96 nodes). Status blamed the partner rack, whose links also carried repairs of older
  checkpoints. Repair now holds those back while a checkpoint is open; that has not run at this size.
- **Power cut to all:** the last saved checkpoint, from disks, 1.2 s after the ranks called. The host's cache must have served much of that.
- **A rack and its partner:** 268 s for the durable checkpoint, 90% of the store's rate. Both newer ones were reported lost. **Cold:** 247 s, 97%.

## The checker fails promise 6
It found no wrong byte, lost checkpoint or wrong choice in 4,000 restored shards. But a recorded pause runs until the rank has rewritten its 200 MB, so that
`cow` cannot hide one, and eight ranks do that on three cores beside the tunnel. Usually the median was 0.4-0.6 s and the longest 1.1-2.6, where the
leader saw 0.6-1.2 s in the call itself. That alone breaks a p99 of 1 s. The old run passed with ranks at nice -15.

Twice a call came while the last checkpoint was still open. Then every rank was held: medians of 3.1 and 3.9 s, and 8.5 at most. Agents' buffers went from 200 to
400 MB in the first of those minutes, so our guess is the second buffer's page faults, which are slow in a new VM. One rank timed out, and that was the run's one skip. It is not fixed.

## The slot tuner counted socket buffers
The drain began at 851 MB/s of a nominal 832, climbed from 112 slots to 240 where 128 is right, and settled at 600. It took 326 s, 74% of the store's rate, with the rack's loss in it.
By mistake all 32 stripes were also polling the store and the leader, which we first suspected. But 32 nodes and 2 stripes on one machine did the same.

A node counts what its socket has taken. A look upwards starts new streams, each of which at once "moves" up to 10 MB, and a look downwards starts none.
A sample was 8 MB a stream. Every earlier run had capped the send buffers at 256 KiB, and the test's model had no buffers.

| A stream's sample | The model, with buffers: ten stores | 32 real nodes, 2 stripes |
|---|---|---|
| 8 MiB | 60-96% | 15 slots; 79% done after 80 s |
| 32 MiB | 90-97% | |
| 64 MiB, kept | 93-100% | 7 slots; done in 65.6 s, 94% |

No whole drain of 1,000 nodes has run with it. A store that moves few bytes now stays longer on its first rung.

## The second run, with a core for each rank

125 VMs of 8 Zen 5 cores held 8 nodes each, in 31 racks, beside 4 spare VMs and the same 32 stripes. Five had Linux 6.18 and the rest 7.3. The state is noise, and does not compress.
There was one run of 14 minutes, with a call every 50 s. Three nodes of each eight were on the disk that drops unsynced writes.

### What two rehearsals found
They had 24 and 32 nodes, and cost a fortieth of the run.
- **The save after a rack's loss still took 25 s against 12.** Repair held back the older checkpoints, but not the newest, whose copies need the same links. If the two share them, the job is safe only when both end. If the save goes first, it is safe in half of that time.
  So repair now gives way, and a fetch that has done under a fifth is cancelled. A save that stands still, or follows a skip, may never commit, and gets no such favour.
  Delaying repair for some seconds after a restore would have passed this test too, but would not help a call that comes later. The second rehearsal took 20.2 s against 19.4 and 20.3.
- **Four pushes of 32 were hedged with 99% of their bytes delivered.** We took that for a last stream that stood still for 3 s while TCP backed off, since 3 s was the limit whatever had been done. The limit is now at least half of the time that the delivered bytes would take again.
  In the run, 2 of 1,000 were hedged so late in the first save.

### Results
The history checker passed whole, on 18 saved checkpoints and 4,000 restored shards. Over 24,000 calls, the pause with the rewrite of the state had a median of 0.17 s, a p99 of 0.58 and a most of 0.75. The call alone took 0.32 s at most.

| | |
|---|---|
| Saves with no fault | 18.0, 23.2, 19.4, and later 22.9, 19.6, 20.2, 20.1, 22.8 s |
| With one agent running a tenth of the time; with three disks frozen | 19.4; 17.3 s |
| Three saves that we had not meant to slow | 41, 31 and 33 s. The first waited for one VM, whose host stole 62% of its time when we looked during the second. The others were not traced. |
| A call every 10 s | Half were skipped, and the others took 47 to 80 s, as up to three shared the links. The next run waited 35 s for them. |
| A rack cut off and powered off, about 7 s into a save | 15.9 s from the relaunch, of which the restore was 12.9. Plain TCP on the same links took 19.9 s four minutes before, and 14.4 s ninety seconds after. |
| The next save | 21.6 s |
| A power cut to all, during a save | 4.2 s from the relaunch. The guests' caches were dropped, but the hosts' must have served the reads. |
| Two whole drains | 95.5% and 95.8% of the store's rate |

### What is left
- **The first save hedged 62 pushes, on 42 VMs,** and later ordinary saves 24 to 47. Nearly all had delivered under 30 MB. Some VMs came up in save after save, so those links were slow, but most had only one or two such pushes of their eight.
  That looks like streams that lose packets as 64 of them start on one tunnel. We did not measure what these hedges cost or gained.
- **After the rack's loss, survivors read their disks,** as the open attempt had taken their buffers. 9.4 GB came from peers, where the lost rack needed 6.4.
- **Calls that come faster than saves make every save late.** The newest saved checkpoint is then older than if the extra calls had been skipped. A save that is open could go before newer ones, as it now goes before repair.
- One of those calls was skipped with "572 MiB of 31 GiB in use" and the advice to raise `--memory`. The message should name the limit that really applied.
