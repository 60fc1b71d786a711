# A set was written into `kedge-aside-*`, by a name that its node remembered

Script: `test/privileged/watch/cached-name-hides-set.sh`. A model [saw it on MooseFS](../leads-connectors.md), and another wrote the script.

**How it showed.** The first node moved set 3 aside. The second node's client still had that name, so the relaunched rank wrote its set 3 into the moved file. It was the job's last, and the job ended with 0 and the checkpoint of step 2.

**Fix.** Before the launch, each other node looks the moved names up anew.

| Way | Verdict |
|---|---|
| `mkdir` and `rmdir` at each name, as the library does for outputs | Not built. Many nodes would do that at once, and one could then remember another's directory, on which its rank's `open` fails. |
| A hard link from `/` to each name | Chosen. The kernel looks the new name up as for an exclusive create, which NFS and FUSE pass to the server, and only then refuses the link. Nothing is ever made. |
| Every name on every node | With 2,048 nodes and 131,072 moved files, that is 268 million lookups. Each node takes the names with its own ranks, and 256 others. |

With 2,000 moved files on a local disk, [a relaunch](../committing-a-set-late.md#cost) took about 30 ms longer, which is within the noise.

**Limits.** A set of more than 256 shared files with no `{rank}` in its pattern is only partly refreshed. Only MooseFS was tried. GlusterFS has [a cache of its own](../where-saved-rows-are.md) behind the kernel's, which this probably does not reach.
