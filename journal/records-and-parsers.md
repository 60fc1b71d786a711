# Keeping the record layer, and fuzzing what is new since 0.6.0

A model that wrote none of the product's code made this review and this fuzzing. No cryptographer has looked at the records.

## Should plain TLS replace the records?

Package `mtls` has records of its own, for the reasons in [wire.md](wire.md). A home-made layer must go on earning its place, so it was measured against `crypto/tls` again.
The rival was made as cheap as it could be. It had full-sized TLS records, a buffer of 256 KiB under them in each direction, the same ring of lent pages, and the same socket settings. It was a throw-away of under a hundred lines.

The machine was a 32-core AMD EPYC VM at a load of 115 to 500, so only processor time means much. The variants ran in turns, three times each.

| `BenchmarkWire` on four cores, ms for a GiB at both ends | Push | Fetch |
|---|---|---|
| The records, with OCB | 667-821 | 657-720 |
| The records, with Go's GCM, as without libgcrypt | 1,179-1,328 | 1,020-1,156 |
| `crypto/tls` | 1,255-1,780 | 1,164-1,556 |

The job was `kedge bench job --nodes 2 --ranks-per-node 2 --size 312MB --link 39MB/s --drain 15MB/s --without-avx512 --checkpoints 1`, on full nodes with the ocean's data.
The second series had the other order, and a `--window` of 2 s in place of 1 s. Figures are medians, with their ranges.

| | The records | `crypto/tls` |
|---|---|---|
| Agents' processor time, s for a GiB | 1.21 (1.14-1.52) | 1.70 (1.59-1.87) |
| The same, second series | 1.19 (1.09-1.33) | 1.72 (1.60-1.74) |
| Slowdown, replayed at 1 ms, ms | 595 (427-762) | 826 (784-1,070) |
| The same, second series | 502 (383-732) | 930 (816-1,019) |
| Runtime lost, replayed at 1 ms, % | 1.05 (0.99-1.97) | 1.24 (1.10-1.28) |
| The same, second series | 1.17 (1.04-1.51) | 1.27 (1.22-1.54) |

**The records stay.** TLS would add about 0.5 s for a GiB, which is 40% of the agents' time, and the ranges do not meet. That is 0.1 to 0.2 points of runtime, though those ranges overlap at this load.
Most of the gain is the cipher. Once Go's GCM is as fast as libgcrypt's OCB, the question should be asked again.

## What the review found

It found no flaw. One exported function had no caller outside the package, and has gone.

| Question | Answer |
|---|---|
| Keys | Each connection exports 32 bytes from TLS 1.3, half for each direction. The cipher is chosen under TLS, so nobody on the way can lower it. |
| Nonces | A counter that is never sent. A write that fails ends its direction for good, so no nonce serves twice. A key stops at 2^32 records, or 2^46 blocks, and RFC 7253 allows 2^48. |
| Lengths | The header is not authenticated by itself, but it decides which bytes the tag must cover. It is bounded before it is used. |
| Order, replay and reflection | Each fails at the tag, and every later read fails too. |
| Truncation | Within a record it is an error. Between records it is `io.EOF`, which package `transfer` takes for a failure wherever a message is due. |
| Deadlines | A read goes on where it stopped. A write does not. |
| Concurrency | Each direction has one lock and one libgcrypt handle. `Seal` leaves the order on the wire to its caller, and a mistake there fails at the tag. |

Three things are worth knowing. A server that wrote first could lose its record to the client's TLS, which reads ahead; that would be an error, and no caller does it. A forged record clears the reader's buffer.
And a stranger who sends a byte now and then can hold a place in the doorway for long, since the handshake's patience is for each read. That was found by reading.

The test against RFC 7253 has eight bytes, which never reach libgcrypt's wide loop. So OCB was written out from the RFC's algorithm, and the two agreed on 6,000 texts of up to 256 KiB, at all alignments.
Four writers in each direction, with random read deadlines and a write that timed out, passed under the race detector. Neither of those tests was kept.

## Fuzzing

Each run had one or two workers for 20 s to 8 minutes, which is shallow. The targets in the first group are in the tree.

| Input | Method | Tries |
|---|---|---|
| Records that are dropped, repeated, swapped, cut or changed | `FuzzRecords` | 138,000 |
| Topology files, and host lists | `FuzzFile`, `FuzzHostList` | 95,000 and 92,000 |
| What `scontrol`, `squeue`, `srun` and `slurm.conf` say | `FuzzAnswers` | 266,000 |
| `--leg` | `FuzzParse` | 107,000 |
| Watched patterns and marks, on any output | `FuzzMarks` | 214,000 |
| A chain's states, stored blame, launchers' messages, patterns of `--output` | Go's fuzzer | 23,000 to 131,000 each |
| Requests for memos and their replies, on loopback | Go's fuzzer | 3,500 |
| Legs, notices, leases, manifests and logs, of a job and of its archive | Damaged, or changed in one field and sealed again; then `list`, `status`, `archive` and `run --leg` | 418 files |
| Shapes, memos, build IDs, stamps and rows, in the C library | A random loop under ASan and UBSan | 2.1 million |
| The notes and attributes beside outputs | Changed between two runs of a model under ASan, whose rows were then compared | 130 jobs |
| Mounts with spaces, line ends, backslashes and no source | Real mounts | 500 |
| Flags of `kedge plan` and `kedge run` | Zero, negative, huge and misspelt values | 306 and 66 |
| Settings, host and topology files | As people, Windows and spreadsheets save them | 195 |

Two things were mended:

- A host list bounded the number of its names, but not their length. A long word before a wide range took a million times its size in memory. That was found by reading, and a name now has at most 255 bytes.
- `--first-leg` without `--leg` was dropped in silence.

These were left:

- A memo whose sum is right and whose lengths are wrong crashes its rank. Damage cannot make one, but a library with another layout could. So a release that changes the layout must change the sum's seed too.
- With no launcher, `--sizes 1,1048576` means a million ranks on this machine. `kedge run` tried that, and crashed under a limit of 4 GB.
- A directory in place of a manifest or the notice is waited for like a store that is away, and the log says why. So is an output whose attribute `user.kedge.epoch` has more than 72 bytes.
- One `kedge run` on the first 239 stored files had to be killed after 27 s, and its case was not logged. None had in 179 more, which left out the directories.
- `kedge plan` took over 15 s on this machine with a state of 1 MB, a million kept checkpoints, or 11 years of work.

The new messages between agents and their leader were not fuzzed, nor were the notes of SCR and VeloC. The reader of PBS's answers has not changed since 0.6.0, and was only read.

## Trying to break the last fixes for outputs

Models in gfortran, C++ and Python opened their file of `--output` after the restore in 24 ways, ten of which write from its start. They had equal rows or not, read their table or not, and were killed at a few chosen steps. Some wrote after `kedge_close`, or on a mount with no access times. Each result was compared with an unbroken run's.

The first build of [the proof of an append](proving-an-append.md) failed a right appender whose new rows came only after its close: `kedge run` unmasked the wrong file. With that mended, 274 jobs ran, 41 of them with three ranks, and none was wrong.
The 15 that were refused wrote from the file's start after their close. Three such programs were refused before the fix too. A stop at the time limit and a lost node were not tried.

Sixty watched jobs [packed a month](hearing-a-month-packed.md) in ten ways, and none lost a row. A model that empties its month before the set, and reads the new one just after it, is now asked needlessly. The build before did not ask it.
