# Sending chunks: streams, chunk size and TLS

**Problem.** With no spare core, every cycle that the agent spends is taken from the ranks, and a profile of a save is
almost all transfer: system calls 38%, AES-GCM 28%, `memmove` 20% (the rank's own copy included), hashing 4%.

**Method.** `go test ./internal/agent -run - -bench Save/diskless -benchtime 4x`: two nodes in one process, 256 MiB each,
over loopback, on a shared 32-core AMD EPYC VM. Each variant is one edited constant. CPU is the whole process's, for each
GiB saved. The variants ran in turn, three times, at load averages of 29 to 53, so only large differences in time mean anything.

| Variant | CPU, s/GiB | To saved, ms |
|---|---|---|
| 4 streams, 2 MiB chunks, 256 KiB a system call | 2.83-3.35 | 120-149 |
| 1 stream | 2.81-3.16 | 442-523 |
| 2 streams | 2.86-3.12 | 222-226 |
| 8 streams | 2.66-3.19 | 70-151 |
| A system call for each TLS record | 3.34-3.96 | 128-160 |
| 64 KiB a call | 2.73-3.30 | 113-143 |
| 1 MiB a call | 2.60-3.12 | 122-341 |
| 256 KiB chunks | 3.49-3.95 | 172-216 |
| 8 MiB chunks | 2.77-3.10 | 104-120 |
| No TLS | 1.40-1.70 | 59-94 |

**Choices.**
- A stream for each core, from 2 to 8. At load 3, 8 streams took 57-58 ms and 4 took 98-101. With 8 nodes on the one
  machine (`kedge bench save --size 256MiB --diskless --mode copy --memory 2600MiB --repeats 10 --step 200ms -- --drain-rate 1MB/s`)
  the medians were 261 and 273 ms against 291 and 330. Single saves took up to 1.2 s, probably those that grew the pool.
- One request at a time on a connection. It keeps cancelling simple: close the connection. A pipeline would save streams, not CPU.
- A buffer under TLS, so that 16 records share a system call: 15% less CPU.
- 2 MiB chunks. 8 MiB is up to 9% cheaper, but a chunk is also the unit of a write fault and of the reserve for receiving.

**TLS is half of the CPU, and stays.** Pinned to two cores at load 3, three runs in turn:

| Variant | CPU, s/GiB |
|---|---|
| `crypto/tls` | 1.28-1.37 |
| The same, with socket buffers of 256 KiB | 1.30-1.49 |
| TLS for the handshake only; 128 KiB records under exported keys, opened straight into the buffer | 1.16-1.22 |
| No TLS | 0.66-0.84 |

Records of our own remove four copies and gain 11%, too little for owning a security protocol; that prototype was not
committed. The rest is the cipher. Go's AES-GCM does not use this processor's VAES instructions, and the kernel here has no
TLS offload. Either would be the next thing to try. No faster cipher was measured.

A surprise: the same work costs twice the CPU when it is spread over 32 cores as on two. Traffic between caches and
wake-ups are the likely causes. So figures from an unpinned local cluster overstate the cost on a busy node.

**Staying out of a pause.** With no spare core, a replica that arrives or a drain that runs shares the core of a rank that is
paused in its copy. The first try also held back hashing, and ended when the rank showed no progress for 50 ms. It gained
nothing, probably because on such a node the snapshot server shows no progress until the pause is over. The second holds
back receives and drains for as long as the copy would take at 1 GB/s. Median pauses in six pairs of runs of
`kedge bench save --nodes 4 --size 256MiB --mode copy --spare-cores 0`, at loads of 40 to 120: 54, 50, 51, 45, 40 and 46 ms
without; 65, 42, 42, 39, 41 and 38 with. That is weak evidence for about 15%, and pause plus slowdown did not improve.

Running the agent at a low priority was left out. Ranks that spin in MPI never yield, and the same process serves write
faults and Raft's heartbeats.

**Socket settings gain nothing.** With one core for a node's rank and agent, a profile gave the agent's time as a multiple of its
time in the cipher, which other load on the machine moves little. It was 3.2 by default, 3.4 with Reno for BBR, 3.3 with one stream, and 3.6 and
4.7 with socket buffers of 128 and 256 KiB. Small buffers do halve the kernel's zeroing of new pages, an eighth of the whole, but lose more in
wake-ups. The drain is a seventh. The cipher alone, at about 4 GB/s each way, takes 135 ms for 256 MiB. So with no spare core the cost cannot come
to half of VeloC's under `crypto/tls`. Go 1.26 has no VAES cipher, and Debian 12's OpenSSL ran AES-128-GCM at 3.9 GB/s, no faster.
