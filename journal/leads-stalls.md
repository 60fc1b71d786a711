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
| A restore from N rows to N columns plans N squared moves. | By the code, it still does within [one batch](bugs/reshard-tiles-memory.md). It was not run. |
| One lost answer ends the care of the credentials. | By the code, each request to a bucket now has a limit on its silence. It was not run. |
| On another layout, a cut-off reader fails every restore. | It showed, and is [fixed](bugs/reshard-reader-cut-off.md). |
| With two racks, a flapping rack of spares is never called sick. | It now is, by [the rule for a lossy link](bugs/two-racks-one-lossy.md). The first four of eight flaps still cost a relaunch each. |
| A node is blamed for its diskless partner's late call. | It showed, and is [fixed](bugs/late-partner-blames-node.md). |
| Resets stop a diskless job's saves. | It did not show. With 56 resets in a minute, every 5 s had three saves or more. |
| An idle leader that stands still for 0.8 s at a time keeps the lead. | It does. The job saved 26 times in 33 s, where its pace allows about 100. That was left, since a healthy leader on a busy machine looks the same. |
| Of two racks that lose each other, the smaller keeps the lead. | It did not show under `kedge run`. With racks of four and two, ten more were saved after 15 s. |
| Saves nearly stop at 33% loss with too few spares. | They do. In 100 s, two racks saved 15 times through the store, and four racks saved 7 times. Both named the rack. It was left, as [the earlier trials](sick-racks-under-test.md) found that it needs another transport. |
| Commands keep a successor from starting. | It showed, and is [fixed](bugs/commands-keep-successor-out.md). |

## Stricter forms of some tests

Each of these held in one run. None is in the CI, since its verdict would depend on the machine's speed or on which packets are lost.

- `spare-rack-cut-off` with four working nodes saved again after 39 s, of the 60 allowed.
- With two racks, of which the one with most voters lost 33%, 20 more checkpoints were saved in 38 s, and the votes moved.
- `million-regions-memory` with the advised 944 MiB and a spare saved a durable checkpoint. The peaks were 861 and 809 MiB, and 93 on the spare, where 1,336 are allowed.
