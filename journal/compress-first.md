# Compressing a snapshot at once

**Problem.** Release 0.2.0 sent and stored raw bytes, and compressed only what went to the store, into a spool. That took a ring, a spool, early
packs ordered by the leader, and five rules for their room. A save took 8 s of link, and a diskless node held 8.6 states.

## Where the compressed bytes lie
| Option | Memory with a disk | Why not |
|---|---|---|
| Beside the snapshot | 1.5 states on an ocean | Over the 1.25 that a node with a disk may take |
| In a window, compressed as the link takes them | 1.0 | The node's own disk and a hedge would each compress again |
| **In each chunk's own place in the buffer** | 1.08 measured | Chosen. A restore from own memory must decode: 0.09 s against 0.06 for 128 MB a rank |

A restore unpacks a buffer where it lies, but only if nothing is still sending or writing it. Otherwise it takes another.

The owner decodes each chunk while it is in the cache, and compares hashes. It then sends a *proof*: the hash of the compressed bytes, XOR the chunk's.
So a partner, a repair and the drain verify with one hash and no codec, and bytes of another chunk cannot pass. No file stores proofs, so the
format's version is unchanged. After an agent's restart the first read of a chunk decodes it.

## First, or only for the store
Both were built behind a switch. `kedge bench job --nodes 3 --ranks-per-node 2 --size 128MB --drain 2MB/s --warm-up 4`, replayed at 1 ms, one run each on
8-core VMs with AVX-512 off. Each cell is the save's slowdown in ms, then seconds to saved. The drain's figures were within their noise of 0.3%.

| Data, link for each core | Raw | Compressed | Kedge's own choice |
|---|---|---|---|
| Ocean, 39 MB/s, disk | 316; 3.65 | 339; 1.98 | 274; 1.95 |
| Ocean, 156 MB/s, diskless | 555; 1.14 | 382; 0.60 | 372; 0.59 |
| Ocean, loopback, disk | 237; 0.31 | 323; 0.41 | 239; 0.31 |
| Ocean, loopback, diskless | 234; 0.31 | 358; 0.46 | 495; 0.51 |
| Noise, 39 MB/s, disk | 330; 3.52 | 337; 3.59 | 331; 3.63 |
| Noise, loopback, diskless | 266; 0.34 | 290; 0.33 | 412; 0.60 |

On a slow link compression costs the same and saves twice as soon. On a fast one raw is a third cheaper, but its drain must then compress: at
312 MB a rank and 8 MB/s that drain took 2.0% against 0.4. Noise is refused at 13 GB/s, so trying costs nothing. The last row's third cell does
the same work as its first, which shows the noise. In the fourth row the choice changed during the run, and the node paid for new pages.

So the agent compresses if the last save's chunks shrank by a fifth, and the time that this would save on the way to the partner exceeds the codec's own.
A diskless node also compresses whenever raw copies would take half of its memory. While it does not, it tries one chunk in 32. The first save always does.

## One synced copy, or two
The promise needs one, and both holders still write. A node with a disk has one buffer, and the next snapshot overwrites it. If the owner had not
written its copy by then, the newest checkpoint would be in one domain for the length of every save, and older ones for good. To keep those in memory would take
1.5 to 2 states more. Compression halves the writes instead. The partner's copy goes first.

At first the owner's copy waited for the commit. That kept the buffer for seconds after "saved": a restore in that time unpacked into new pages, in 1.2 to 2.4 s against
0.3, and calls a second later waited or took a second buffer. Writing it whenever no write of another node's copy was over 30 ms old mended small states, but at 312 MB a rank on one
shared disk the second save took 13.8 s against 4.7. That disk is fast only for its first gigabytes, as many drives are, and both copies now spent those.
So only the first 256 MiB go early. A large state's restore in the first seconds after a save still takes about a second.

## Memory with no disk
A node holds its buffer, and compressed copies in segments of 32 MiB. Its own newest copy stays in the buffer until the save has pushed out the
oldest, so the peak is the buffer and seven copies: 4.55 states at a ratio of 1.97. After two checkpoints it measured 3.6, against 8.6.

With `--keep 1` and state that does not compress, the floor is six states: two copies each of the checkpoints that are kept, being saved and being drained.
For 40 GB that is 240, beside the job's own 40, so it does not fit a node of 256 GB without skips. Only a single copy of the one being drained would
fit, and a saved checkpoint must survive the loss of a domain.

The pool no longer holds replicas. Its eight costs of eviction are four, and of its ceilings only those of the system's memory are left.
