# A test store that speaks S3

**Problem.** The throttled store had a protocol of its own, `kedge://`. So local clusters, most fault scenarios and every figure from many machines went through
a client that no real job uses, and a switch in the product existed only to take that client's cost out of the benchmarks.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| MinIO behind a throttling proxy | The demo would need MinIO, and the many tests that damage, purge or copy the store's files would have to know its format. |
| A Go library's fake S3 | Not tried. The throttle, the quota and the syncs that power-cut tests rely on all lie in the path of each write, which is most of such a server. |
| Teach the existing server the dozen operations that clients use | Chosen. The backends' suite runs on it, on MinIO and on a directory, so it cannot drift far unseen. |

**An object is still the file of that name.** So a directory from an earlier release opens as it is. A local cluster's URL has `known-as=DIR` and
`key-file=DIR/credentials.pem`, which makes the bucket and the directory one store with one key. The server keeps that file out of the bucket.

**Parts are written where they will belong.** Joining them at the end would write every byte twice, and stall the end of each bundle. The server takes
missing parts for as large as the nearest before, and copies only if that was wrong, or a part came twice. It hashes no body, and reads go by `sendfile`.
So it does not catch a wrong `Content-MD5`, which only the tests on MinIO can.

## Many machines

One machine's link is the limit, and the old client dealt files out to servers by their names. An S3 client cannot.

| Option | Verdict |
|---|---|
| Redirect to the file's server | A redirect changes the signed host and needs the body again, so the client would need code that only tests use. |
| Any server passes the bytes on to the file's | Every byte crosses two links, and costs two servers' time. |
| **A large object stays where it was sent** | Chosen. The first server has all names, and a symbolic link says where each large object is. Conditional writes are settled in one place. |

Each host is given one server, as sites do with gateways. A read through another server is passed on, so a restore onto other hosts does cross two links.
The first server answers every small request, and the leader now sees one pool where it saw stripes. Neither has been measured on many machines.
On one machine several servers gain nothing, so `kedge local` and `kedge bench scale` lost `--stripes`. `kedge bench job --store-hosts` can no longer drive releases that lack S3.

## Cost

1 GiB through one server at 400 MB/s, old and new in turn, three times each. The 32-core machine had a load of about 80, so only the processor times mean much.
They are seconds for a GiB.

| | Old server | New server | Old client | S3 client |
|---|---|---|---|---|
| 16 writers | 1.2-1.3 | 1.1-1.3 | 1.1-1.2 | 3.5-3.7 |
| 16 readers | 1.2-1.3 | 0.6 | 0.7 | 0.4-2.2 |
| 1,000 writers | 4.6-5.9 | 2.3-3.3 | 2.7-3.5 | 4.5-5.0 |
| 1,000 readers | 2.2-2.7 | 1.4 | 1.1-1.7 | 1.0-1.7 |

The new server does not encrypt, which is part of its gain. The S3 client writes at three times the cost, and takes an MD5 sum of each part before it sends it.
In those runs of 3 s the new pair wrote more slowly: 271 to 354 MB/s against 325 to 392. In single runs at 100 MB/s, 16 writers got 97%, or 95% with 50 ms an operation,
and 1,000 got 93%. Its readers got 97% or more throughout.

## What the move found

- A store from before `identity.pem` is known by its certificate. Through the bucket the agents made a new one, took their own copies for another store's,
  and restored step 20 in place of step 40. The guess had been that one key was enough. The server now shows the directory's own certificate.
- An agent [did not start on a busy store](bugs/busy-store-never-starts.md) in time, since a bucket needs more requests.
- Eleven upgrade scripts had an old library run the new `kedge` from the `PATH`. That had worked only while both spoke one protocol.

## Switches for tests

`KEDGE_TEST_DIVERT_DRAIN` is gone, and so is `KEDGE_TEST_CLOCK_SKEW`, which no test set. `KEDGE_TEST_LONG_SLICES` slows a job, but is how the benchmark shows a kernel before 6.12.
It is read only with the build tag `lab`, and the benchmark refuses that variation for any other build, where it would measure nothing.
