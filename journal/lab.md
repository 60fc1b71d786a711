# The lab: faults that are real, and figures that can be believed

The problem: every promise is about processes dying, and every target is a time. Both need a cluster that anyone can
start without root, and benchmarks that cannot flatter the service.

## Processes, not goroutines or containers

Agents in one process would start faster, but could not be killed in the middle of a write, frozen with their
connections open, or measured for memory. Containers and network namespaces need privilege. Plain processes turned out
cheap enough: 1,000 agents were ready in 3.2 s (32 cores, load 38), and `down` took 1.2 s. Tests that need namespaces
add them with a command prefix for each node.

- **Finding a node's processes.** A process group for each node does not work, because `mpirun` starts the ranks and
  owns their groups. Each process leaves an empty file named by its pid, boot and start time. A signal goes through a
  pidfd, opened before the start time is compared, so a reused pid is never hit. A copied directory is recognised by
  its path and gives no hold on the original.
- **Stop all, then kill all.** Killed one by one, the ranks of a rack would see their neighbours die and react. A rack
  that loses power does not.
- **The store's address must survive its death.** On 127.0.0.1, any outgoing connection can take the port meanwhile.
  Each cluster takes a random address in 127/8, which no connection uses as its source.
- **Two wrong guesses.** Readiness first waited for min(nodes, 3) voters, and a cluster of two, which has one, never
  came up; it now asks the coordinator's own rule. And closing the directory's lock did not free it while another
  goroutine's child was between fork and exec; it is unlocked first.

## The demo goes by the clock

A fixed number of steps would take ten times longer on two cores than on 32, and a calibration at the start is wrong as
soon as the load changes. So checkpoints follow the service's advice, each stage ends on an event, and the
uninterrupted run comes last, when the number of steps is known. It took 38 to 43 s on 32 busy cores (1,032 and 1,805
steps) and 44 s on two shared cores as an ordinary user (244 steps).

The store's rate is set from the compressed size of a sample; from the size in memory, a drain would take little more
than half of its 6.7 intervals. The model's digest is a sum of hashes of rows, so it does not depend on the number of ranks, and a
test can check the halo exchange against one rank.

The demo loses 49 to 67% of its runtime, nearly all to the change of allocation. Its first runs showed why: the last
drain waited for the one in hand (8.5 to 11.7 s, against 5 s for one), and the next allocation waited 3.3 s for a lease
whose holder had stopped.

## What the benchmarks measure

- **Slowdown is a difference of two steps**, one with a checkpoint before it and one without, taking turns. On a busy
  machine that difference ranged from -50 to 181 ms for the same work, so the agents' processor time is reported too.
- **A step goes once through the state**, computing each block several times while it is in the cache. Sweeping at
  memory speed would be the worst case for copy-on-write; sleeping would hand the agent a free core.
- **The step is timed before the ranks connect.** Timed after, it shared its core with the agent's preparation of
  buffers, and came out at half the length asked for.
- **A straggler is slowed from outside**, by stopping and continuing its agent, or by a control group. A switch inside
  the agent would test the switch. The slow partner has no ranks, since no design can bypass a slow owner.
- **The median of an even number of samples was at first the lower one**, which flattered every figure taken twice.
- **The step before the first checkpoint is no yardstick either.** It gave that checkpoint a slowdown of -566 ms. The
  first two steps are now compared with later plain ones, so the preparation counts as the cost that it is.

## What they found

| Finding | Evidence | |
|---|---|---|
| Agents passed their memory cap by 210 MiB during a drain | 196 MiB of Go heap; 79 with GOMAXPROCS=4, 67 with GOMEMLIMIT=48MiB | the codec kept a workspace for each processor |
| With no spare core, the cost is the transfer, not the snapshot | of an agent's time: AES-GCM 25%, TLS's copies 12%, TCP's copies and page clearing 20%, wake-ups 10%, hashing 5%, the snapshot's copy 5% | Go's AES-GCM does not use VAES, and the kernel measured has no kTLS |
| With no spare core, a copy pauses three times as long as memcpy | 170 to 193 ms against 55 to 66 ms, 8 x 256 MiB | probably the agent, sending on the rank's core during the pause |

`baseline` against a02b6c7, taking turns on an idle 32-core machine, 8 x 256 MiB (`kedge bench save --store-rate 500MB/s`
and `kedge bench restore --store-rate 1GB/s`; the range of three runs' medians):

| | `baseline` | a02b6c7 |
|---|---|---|
| cow, 3 spare cores: pause | 1.7-1.9 ms | 1.8 ms |
| pause + slowdown | 33-221 ms | 100-296 ms |
| time to saved (disk floor 0.48-0.97 s) | 2.6-4.7 s | 1.2-1.6 s |
| copy, no spare core: pause (memcpy 51-68 ms) | 129-165 ms | 170-193 ms |
| pause + slowdown | 504-688 ms | 534-800 ms |
| time to saved | 2.1-5.2 s | 2.4-7.5 s |
| restore from own memory | 108-136 ms | 124-155 ms |
| after a lost node | 316-402 ms | 324-409 ms |
| from own disk (floor 0.45-0.49 s) | 1.34-1.66 s | 1.33-1.59 s |
| cold (floor 2.15-2.18 s) | 2.59-2.70 s | 2.40-2.61 s |

Time to saved with a disk had outliers of 5 to 8 s against a usual 1.2 s when checkpoints of 2 GiB followed each other
closely. The disk's own floor doubled over the same runs, from 0.48 to 0.97 s. The cause was not found.
