# What a slow drain costs a full node

**Problem.** At Halyard's ratios 32 ranks drain 5 MB/s, all the time. In a benchmark on one machine the stand-in's server shares the
ranks' cores, and both ends together took 12-19 s of processor time for a GiB at that rate, against 3 s at full speed. So the cost was wake-ups, not
bytes. Even after the first change below, one turn of 252 KiB made 31 context switches, half of them the Go runtime's monitor thread.

**Method.** `go test ./internal/store -run - -bench 'Store/put/rate=5000000$'`: four writers and the server in one process. Beside it ran a job with a
spinning rank on each of 8 cores and a barrier every 20 ms. Two AMD EPYC VMs, three runs on each; the job alone was 1.2-1.8% over its ideal time.

| Change, in order | Processor, s/GiB | The job, % over ideal |
|---|---|---|
| HTTPS, 32 KiB a write, a timer for each 64 KiB | 11.3-19.0 | 3.7-5.4 |
| The records of [wire.md](wire.md), no BBR, 252 KiB a write and a turn | 5.7-7.4 | 2.5-3.4 |
| Writers wake together, four times a second | 4.5-6.1 | 2.1-3.0 |
| Twice a second | 4.1-6.2 | 1.7-3.5 |
| **Once a second** | 3.6-5.4 | 1.8-2.7 |

With no limit on the rate, a write fell from 3.4 to 0.95 s/GiB and a read from 2.9 to 0.88, and they went from 600 and 550 MB/s to 2,100 and 1,400 (one run each).

**The beats flatter a trickling store.** They stand for a client that hands a block to RDMA and sleeps, and no real parallel file system was measured. The rate is
unchanged: a writer runs at most a beat ahead of its booking, and its file ends when the booking does. Reads are not let ahead, since that would shorten a restore.

## Tried and dropped
- Socket buffers of 208 KiB for 128: no change.
- Having the client refill its socket on shared ticks, which needs nothing of the server. Alone it gave 5.8-6.4 s/GiB where the beats gave 2.9-4.9. With both it was 4.0-5.4,
  and up to 2% of the rate was lost, as a client slept through the beat.
- Records with no negotiation. The benchmark then hung on an older release's server, which waited for an HTTP header. They are now asked for by ALPN.

**A directory store** needed nothing. It takes 0.2-0.26 s/GiB to write and 0.2 to read, with a copy on the caller's side. `Put` gives its reader the aligned block that it
then writes by direct I/O, so a drain that reads its file straight into that block copies nothing.
