# A store in S3

Kedge had drained only to a directory and to its own stand-in, and six functions tested for the directory's type. A model made these decisions, and read the client's source for each.

## One interface

`Properties` has three parts that may be nil: `Owners`, `Volume` and `Uploads`. `Pour` joined the interface. More methods on `Store` would have given the bucket and every test's store four empty ones.
`storetest.Run` is the one suite. Python's reader needed no client, since it already runs the `kedge` command.

## The client

minio-go's `Core` gives single requests. Its higher calls buffer each part on the heap, which a diskless agent cannot spare. Four of its habits would have given wrong answers or leaks:

| The library | What would follow | What Kedge does |
|---|---|---|
| A cancelled listing ends with no error. | A store would seem to have fewer log entries. | It checks the context afterwards. |
| A 404 with no body becomes `NoSuchKey`. | A proxy with no route would make the patrol report losses. | Only the server's own XML says that a file is missing. So it never sends a HEAD. |
| Its reader of the credentials file runs programs and asks sign-on services. | Network calls that nobody asked for | It reads three keys with the INI library, and drops that library's errors, which quote lines. |
| It retries with the keys that it has. | An expired token would end each drain. | One try each, in a loop that reads the file again after any failure. |

There is no default endpoint, so a forgotten variable sends nothing to a stranger. `kedge init` makes no bucket, since quota and versioning are the site's choice.

## Parts without a copy

The old sink had one number, `Taken`, for both pace and memory. A part must be kept until it is confirmed, so there are now `Sent`, `Freed` and `Awaited`.
Parts are 6 MiB, or more past 60 GB, and up to four go at once from the drain's own blocks. A body that could be read again from the bundle was the other design; but the file is made as it is drained, in no fixed order.
With 500 MB on each of two diskless agents, an agent's peak was 2,976 MiB on MinIO and 2,983 on a directory. That drain took 3.1 s against 0.7 on a busy machine, once. Nothing is tuned: each part has an MD5, and each write first looks that the store is still there.

Progress was got wrong twice. Counting only sent bytes would call a drain stalled while a part fills, under `--drain-rate` or with a state of zeros. The first cure stopped counting as soon as a part was made
but not yet handed over: at 200 kB/s it reported a stall of 23 s in 72, which `kedge run` would have taken off its lead before a deadline. Now, under a rate, half of a filling part counts, and the stall is 2 s.

## Conditional writes and lost answers

Only `Create` has a condition, and it is always one PUT, since Ceph 16 does not check one on a multipart upload. Before a process's first `Create`, the backend creates an empty object twice, and expects a 412.
That covers every command by construction. An agent that only joins would never create anything, so it creates `certificate.pem` again at its start.

Each write carries a random word as metadata. After any 412, or a `NoSuchUpload` at an upload's end, the writer reads that word back. Comparing contents would not do: two racing `kedge init`s write the same bytes.
Reading it only after Kedge's own retry would not do either, since a proxy may repeat a request.

## Unfinished uploads

MinIO lists uploads only by their whole key, and no listing of objects shows a directory that has only uploads. So an empty note lies beside each, named like a directory's unfinished write, for two more requests.
The sweep's rule for a dispensable directory then covers uploads. No age is used, since a slow drain may be as old as a dead one. That still left a killed agent's upload beside a pin for months, which a script showed.
The leader now clears a directory's uploads once all its bundles are there, with one listing.

## The key

The bucket has only a certificate, made by a conditional write, so one key wins. The private file is one for each user, which saves naming a file after a store that may move.
A store's identity is its first certificate, and those were the same for one key, so each now has a random serial number.

Making a new key whenever the file is missing was rejected: nodes that share no home would each take the store from the others. `kedge rekey` waits for the lease to lapse, writes the certificate, and then claims an epoch.
An agent looks at the certificate after each new log entry that it reads, so one with the old key can neither follow nor claim after that entry. The old leader is fenced as by any claim.
It claims one on a new store too. Without that, in one of seven races with the first agents, it reported success while one with the old key led.
A new cluster cannot tell old agents directly that they are replaced, as it lacks their key. If those have also lost the store they go on saving, which the promises list as a limit.

## Rules that leaned on a directory

| Rule | In a bucket |
|---|---|
| A copy is a job of its own. | The location has the server's address. Without it, a command on a mirror would reach the original's agents. With it alone, a new address would silently drop what only the nodes have. So that case is refused, and `known-as` is the user's word. An object's time was considered as proof, but replication keeps it. |
| An unmounted store is not an empty one. | The same landmarks. A missing bucket is a bad setting at first, and an outage once it has been seen. The deletion of a file is not checked, and that of its directory is. |
| A purge leaves directories, so `kedge init` refuses. | Nothing is left. Only the nodes' own check guards that. |
| A file that gives an error is not lost. | A 403 is never a missing file, though Amazon gives one to keys that may not list. |
| The lease compares no clocks. | Unchanged. A renewal that lands late only lengthens the wait. |
| The reserve makes room in a full store. | Unchanged, where a quota is counted at once. MinIO let a bucket of 30 MB reach 51 MiB, which no reserve covers. Free space is unknown. |
