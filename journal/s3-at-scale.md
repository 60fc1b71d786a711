# S3 at scale

A model read Amazon's documented limits, and put a gateway with those habits before MinIO. It found three faults. Amazon itself is still untried.

## Too many requests

Amazon promises a prefix 3,500 writes a second, and more only after minutes of scaling. Each drain has a new prefix. In parts of 6 MiB that rate carries 22 GB/s, and the plan assumes 40.

| Option | Verdict |
|---|---|
| Spread the keys over many prefixes | They already have 64 directories. Amazon splits a key range only once it is busy, so that buys nothing for a new one. |
| One large size for all | A part must be whole in memory before it is sent, and a diskless agent with a small state has 24 MiB for all its work. |
| An eighth of the drain's window, which is 84 MB for 40 GB | It never has fewer parts under way for want of memory. But on a full node a slow stream hands over four seconds' bytes, 60 MB, and [needs several sockets](a-drain-to-s3-on-one-beat.md) to last through a beat. It would have one. |
| **A 48th of the file, from 6 to 16 MiB** | Chosen. That is 60 writes a GB, or 58 GB/s for a prefix. |

A bundle of 614 MB now takes 76 writes a GB, with its note and its end. The sizing of a diskless node counts the larger part, at most 10 MiB more.
The price is paid by bundles of 0.3 to 5 GB, whose window holds three to seven parts and not eight. The builds before and after took turns on an overloaded machine, three times, under `kedge bench store --nodes 2 --latency 50ms --drains 1`, with 512 MiB a node:

| Parts | Requests for a bundle's parts | Share of 40 MB/s, % | Share of 300 MB/s, % |
|---|---|---|---|
| 6 MiB | 87 | 91, 94, 96 | 74, 68, 64 |
| 12 MiB | 44 | 92, 89, 92 | 68, 72, 74 |

So a slow store may lose two or three points, and the noise hides any change at a fast one.

## A refused part cost the bundle

A part had nine tries in 6.4 s. Then the upload was aborted, and a bundle of 40 GB began again. Nothing showed, since the next try cleared the error.

The first idea was more tries. But a node whose own gateway is dead should give up soon, so that its partner writes the bundle. So the limit depends on what the server says:

- `SlowDown` and 429 mean that the server is alive, and that any other node would get the same answer. The part is tried for up to 10 minutes, every 6.4 s or so.
- After any other failure, it is tried for as long as the upload has taken. So the wait never costs more than starting again would.

The upload's last request follows the same rule. That alone would not have been enough, since the leader ends a task that stands still for 30 s. A node now reports the refusal, which the status shows, and the leader leaves such a task alone. The report lapses by the clock after two missed tries. As first built it was cleared by the drain's next beat, but a drain has no beat while its upload's end is under way, so a request that then hung would have been excused for ever.

## Keys that had expired at the start

`kedge run` and the agents took every refusal at their start for a wrong setting, and exited. A job that left the queue a second before its token was renewed ended the campaign.
Now a session token from a file, which the server calls expired or unknown, is an outage. Keys in variables cannot be renewed, and `AccessDenied` is no expiry, so both are still refused at once. Commands still exit with 10.
