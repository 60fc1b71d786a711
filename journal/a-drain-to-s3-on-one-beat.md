# A drain to S3 on the longest beat

**Problem.** Draining 15 MB/s through S3 cost full nodes 1.1 to 1.5%, where a directory costs 0.1 to 0.3. A model made these decisions.
The first guess was MD5, but [that had already gone](the-stores-rate.md#the-sum). A list of every gap on one node's cores showed the cause. The drain woke 8 to 16 times a second,
for at least 0.3 ms each time. A beat then had about one chunk, so the other cores had nothing to share. It could not be longer, since one or two sockets of 4 MB were all that the kernel held.
And a short beat made for a small window, which filled no more sockets.

## The roofline
At one beat a second, waking costs 0.03%. A second's 15 MB must be verified, laid end to end and summed, which took 7 ms of processor time, or 0.1% over 7 cores. Sending cannot be spread beyond the two or three parts of a beat.

## Each change
The job had 2 nodes of 7 ranks with 312 MB, and the test store ran on other cores of the same quiet 32-core VM, over loopback with no TLS. The builds took turns, three times.

    kedge bench job kedge --hosts 127.0.0.1,127.0.0.1 --store-hosts 1 --host N --records DIR --nodes 2 --ranks-per-node 7 \
      --size 312MB --drain 15MB/s --data global_ocean.f64be --without-avx512 --checkpoints 0 --window 3s

The drain's figure has the idle agents' taken off, and 3 s of those gave anything from 0.22 to 0.82%. So the sum is the better guide.

| Replayed at 1 ms, % | Drain | With idle agents | Share of the store's rate |
|---|---|---|---|
| 39784940 | 1.55, 1.32, 1.00 | 1.77, 1.83, 1.82 | 101, 100, 100 |
| Four seconds' bytes, in up to eight sockets of 8 MiB (087af19f) | 0.50, 0.39, 0.62 | 0.83, 0.70, 0.85 | 100, 101, 99 |
| And pages lent to the socket | 0.20, 0.25, 0.01 | 0.70, 0.68, 0.58 | 95, 94, 99 |
| And at most four new parts in a beat (4ed6ef0d); one run, twice as long, under `perf` | 0.39 | 0.61 | 101 |

Single runs with 3 ranks on a busy VM split the second row. The drain went from 2.4% to 1.5 with more sockets, and to 0.7 with wider ones.
**Wide sockets need `net.core.wmem_max` of 4 MiB**, which these machines had. Below that, Kedge leaves the kernel to size them, and gets about half of the gain.

We take the third row's lost rate to come from parts that begin together: they end together, and the store idles until the next beat. That was not traced.
In single runs of `kedge bench store --latency 50ms --nodes 2 --size 128MiB --rate 200MB/s` on a busy VM, a drain had 78% of the rate before and 79 after, and 54 and 53 with no disk.
The agents' time for a GiB fell from 1.95 to 1.08 s, and from 2.44 to 1.72.

The replay does not see the interrupts in which the kernel empties these sockets. TLS was not timed. It has the longer beat, but nothing is lent there.

## A mistake
As first built, any part was lent. But a try that was given up may send memory that has been used again, and only the part's sum stops that. Nothing shows that a server checks MD5.
A second model found that by reading. Pages are now lent only to a server that has refused a wrong CRC32C, as the test store and MinIO do.

## What is left
Of the agents' samples in such a drain, copies are 25%, CRC32C 19%, lending 10% and the hash 8%. The sum reads each piece a beat after it was written, so probably from memory.
To sum it straight after the copy was not tried.

## Not kept: the workers' clocks
A record of a full node's switches in a save showed a worker losing its core before 247 of 330 sleeps, in the call that reads its own processor time. Go's monitor woke 976 times in those 9 s.
Reading the clock after the sleep left 41 of 187, but those then delay the beat's work. Commit 45519ca2 has the meter read the workers' clocks once for each checkpoint instead.
It was neither tested nor timed, so it was taken back. It is the first thing to try on full nodes.

Sending during the burst was not built. A diskless partner takes [all of a copy or none](diskless-memory.md#waiting-for-the-room), and so must know its packed size first.
