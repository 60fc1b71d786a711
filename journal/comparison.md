# Measuring Kedge beside VeloC, SCR and FTI

## Making one machine a cluster for libraries that run inside the ranks
Namespaces and a FUSE store were the first plan. Both need root, and FUSE would charge its own copies to the peers. The
benchmark's program instead defines `gethostname`, `MPI_Comm_split_type`, `read`, `write` and a few more, which the linker
prefers to the libraries'. Three things went wrong on the way:

- VeloC names its socket before `main`, so all eight nodes shared one. The node now comes from the launcher's environment.
- SCR crashed at restart with a cache path for each node: it expects one path everywhere. `/proc/self/cwd` is one path.
- VeloC's threads widen their affinity to the whole machine, which would have given it spare cores in the run with none.

## Seeing a slowdown at all
Cost is the time of an interval minus that of the same steps without a checkpoint. With a throughput-bound step, SCR's cost
came out at 212 ms under a pause of 504: steps varied with whatever shared the core. A latency-bound step fixed that; the
memcpy floor now gives 40.5 ms of cost for 40.6 ms of pause.

## Mistakes that hurt Kedge
- Three warm-up checkpoints were too few. A profile put 86% of the agents' time in zeroing new buffers, which a job pays once.
- State on small pages timed the one-off move to huge ones. Every system's state now starts on huge pages.
- `KEDGE_SNAPSHOT=copy` overrides `KEDGE_DEFERRED`, so the first deferred row was a second copy row (44 ms, against 1.0).

## A wrong guess about the slowdown
After a checkpoint, the steps lose 125 to 190 ms even with 16 idle hardware threads; VeloC's lose nothing measurable. Its helpers
run at nice 10, so the agents were tried at nice 19. Cost went from 189 to 271 ms for cow and from 172 to 190 for copy, in one run:
no gain. The work itself is the lead to follow. Under load, agents used about 3 core-seconds a GiB: AES-GCM 26%, `memmove` 14%,
wake-ups 13%, socket buffers and copies 14%, hashing 5%. The peers neither encrypt nor, but for FTI, hash, and their network is shared memory.

## What it found
Relaunching at once after the leader's node was lost got the new run refused as "replaced", 2 times in 25. A report that waited
out the election made the dead run look newer than the live one. The coordinator was fixed.

## Binding, and work that hid behind the interval
The slowdown was mostly the benchmark's own doing: see [cores.md](cores.md). Binding then exposed an error in VeloC's favour. On one core
its helper, at nice 10, got a tenth of the time, and did the rest of its XOR in the untimed wait after the interval: 308 ms of cost, for 635 with
the wait counted. Its next checkpoint would wait for that work, so the wait now counts, for every system.

On a loaded machine the steps before the first checkpoint were often the slowest, and costs came out negative. The base is now the
fastest of the stretches with no checkpoint, before and between them. That can only overstate a cost; the `memcpy` row shows by how much.

## How often the job fails
A job of 10 intervals with one failure cannot show a factor of two. Recomputing and relaunching, alike for all, were 1.9 s of the 3.2 that VeloC
lost. The target job checkpoints every 5 minutes and fails every 3 hours, so the comparison uses 36 intervals for each failure, with a new draw in each round.
