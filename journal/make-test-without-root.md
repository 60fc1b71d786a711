# `make test` for an ordinary user

## The problem

In a fresh clone of 0.6.0, on a busy host and without root, `make test` took 22 minutes, and three scripts failed.

With root, each script has a file system of its own that sends no flushes. Without it, all write to the real disk, 48 at once. The runner prints what each script costs, and in one run with root the 659 scripts of `test/e2e` took 7,228 s between them, used 2,978 s of processor time, and wrote 76 GB. Seven scripts wrote 53 GB of that, and the longest took 203 s.

## The options

| Way | Outcome |
|---|---|
| Answer `fsync` with success through a seccomp filter | Not built. It would match the root sandbox, but some scripts inject faults into that call, and writes that bypass the cache would still reach the disk. |
| A sandbox in a user namespace | Not built. Many sites forbid those, so it would need a fallback. |
| Move the long scripts to another directory | Not chosen. Their directories say what they are about, and share programs. |
| Let a script's header say that it is long or bulky | Chosen. `-short` leaves out those that take a minute or write gigabytes, and the CI runs them all. |

The three failures were each the test's fault. Two counted on a fast drain, and now wait for it. The third made about 120,000 syncs, and runs only with root now. A server that a subshell had started outlived its script, and the subshell now ends it.

## The result

In a fresh clone with an empty build cache, an ordinary user's `make test` passed in 12 minutes 22 s, while other work kept the load of the 32 cores between 80 and 330. Its 635 scripts took 195 s of that.

## Release 0.7.0

An ordinary user ran the README's commands in a fresh clone, and then the guide's lost rack and `kedge demo` from the install, with the clone moved away. Those passed. The machine had a load of 50 to 600, and the temporary directory was on a file system that sends no flushes.

`make test` did not pass at once. One Go test attached a filter to a TCP socket, which this kernel allows only to root, and one of 716 scripts met [a race in a message](flakes-after-0.6.0.md). Both are mended. The other Go tests, the other scripts and the simulation passed, in two parts.
