# The processor time of a copy between nodes

**Problem.** On full nodes the agents took 2.4-2.8 s for each GiB saved, against a goal of 1.0. [transfer.md](transfer.md) had found that TLS was half of it, that
Go's AES-GCM uses no VAES, and that socket settings gain nothing. The last was wrong.

**Method.** A throw-away program moved a GiB of huge pages over loopback on 8 streams, hashed at both ends, in chunks of 2 MiB and records of 256 KiB. It ran on two
8-core AMD EPYC (Zen 5) VMs with Linux 7.3. Figures are ms of processor time for both ends, medians of three. One VM is often a fifth slower than the other, or
than itself a minute later, so compare only within a column. `BenchmarkWire` in package transfer is the same on the real code.

## The cipher
| Library and mode | GB/s in the cache | Whole copy, with Reno | Where it is |
|---|---|---|---|
| Go 1.26, AES-GCM | 3.5 | 1,281 | Everywhere |
| OpenSSL 3.0, AES-GCM | 3.1-3.5 | 1,347 | |
| libgcrypt 1.10, AES-GCM | 4.4 | 1,208 | |
| OpenSSL 3.0, AES-OCB | 9.0 | 875 | Common, under three sonames |
| Intel's ipsec-mb 1.3, AES-GCM | 14.3 | 786 | x86 only; seldom installed |
| OpenSSL 4.0, AES-GCM | 14.5-15.0 | 784 | Newer than most clusters |
| **libgcrypt 1.10, AES-OCB** | 15.6-16.9 | 768 | On Debian 12, apt, systemd and munge need it |

Kernel TLS and `AF_ALG` were not in this kernel, and no Go module for AEGIS and no newer Go could be had, so none of those was measured.

**Choice.** OCB (RFC 7253) from `libgcrypt.so.20`. Linking it would need its header to build, and would stop an agent on an image without it. So it is loaded
with `dlopen`, and each connection uses it if both ends have it, and Go's GCM otherwise. That is the only fallback. OCB is not approved under FIPS 140.

OCB is no TLS cipher, so this means records of our own, which transfer.md had refused for a gain of 11%. With the cipher they take off another 40%. They are as small as could be: a length,
a counter for a nonce, and a key for each direction from the TLS exporter. A connection is retired after 32,768 requests, 64 GiB, so no key is changed in flight. Nobody
outside the project has reviewed them. [A model has since](records-and-parsers.md), and has measured them against plain TLS again.

## The socket
| Change, by itself | Slower VM | Faster VM |
|---|---|---|
| BBR to Reno, encrypted | 1,084 to 914 | 948 to 779 |
| BBR to Reno, plain by `sendfile` | 883 to 513 | 827 to 454 |
| Encrypted to plain, with Reno | 914 to 688 | 779 to 606 |
| Plain: `write` to `sendfile` | 688 to 513 | 606 to 454 |
| Plain: `write` to `vmsplice` | | 612 to 467 |
| Encrypted: `write` to `sendfile` from a ring | 914 to 840 | 779 to 692; later 695 to 702 |
| Records of 64 KiB, for 256 | 1,084 to 1,202 | 948 to 1,046 |
| Records of 2 MiB | 1,084 to 1,277 | 948 to 1,052 |
| Hashing each record, not each chunk | | 695 to 643 |

- **BBR was the surprise.** It paces each packet with a timer, and was these machines' default. It also hid what sending with no copy gains. Kedge now leaves BBR for Reno, the one
  other algorithm that every user may choose. Where the default is CUBIC, this gain does not exist. Reno does worse on a lossy network, which was not measured.
- **A plain push lends its pages** with `vmsplice`, which unlike `sendfile` needs no descriptor. A reply to a read is copied: its buffer is reused at once, and the reader would take
  the changed bytes for damage.
- **A reader sleeps until a whole record has come** (`SO_RCVLOWAT`). On loopback shaped to 25 Gbit/s with an MTU of 9,000, that took a push from 1,934-2,071 to 1,741-1,928. Unshaped, it is within the noise.

## Not kept
- Sending encrypted records with no copy: 0-11%, for 2 MiB more memory on each stream.
- Hashing by records: 7%, but a hash would have to follow its chunk, and a second partner needs it before. Dropping the receiver's hash under encryption would save at most 35-60 ms, and lose the
  only check of the sender's buffer between hash and send.
- Decrypting in place (646-684 against 611-744), and raw system calls that the Go scheduler does not see (1.09-1.10 s/GiB in agents, against 1.03-1.04).
- Batched direct I/O. Both disk writes were 4% of the agents' samples, about 50 ms/GiB, so it was not built.

## In the agents
One 8-core VM, an ordinary user, disks: `coupled --nodes 2 --size 64MB --interval 1s --intervals 8 -- --drain-rate 1kB/s`, three runs of each in turn. "After" also has the
scheduler's bursts and the quiet control plane. The records, cipher and Reno alone took a slower VM from 2.65 to 1.71 s/GiB, in one run with 2 s intervals.

| | Before | After | Plain |
|---|---|---|---|
| Processor, s/GiB | 1.57-1.74 | 0.73-0.90 | 0.50-0.60 |
| To saved, ms | 270-302 | 93-123 | 98-126 |
| Processor with the drain, one run of 14 x 2 s | 3.71 | 1.58 | |

Other runs on these VMs, diskless and as root, gave 0.8-1.4 s/GiB encrypted. So the goal of 1.0 is met on a good machine with no drain, and not with one.

**Against SCR it is a miss.** `bench costs --nodes 4 --ranks 8 --size 128MB --spare-cores 0`, on one 8-core VM: copy mode, diskless, no drain, five runs, in ms.

| | Pause + slowdown | To saved | Restore, node lost |
|---|---|---|---|
| Before | 496 (480-642) | 305 | 195 |
| Encrypted | 207 (132-270) | 144 | 136 |
| Plain | 198 (116-384) | 113 | 125 |
| SCR XOR, huge pages | 217 (197-259); its pause is 156 | 158 | 359 |
| SCR XOR | 359 (293-631) | 338 | 608 |

The goals were 0.75 and 0.5 of SCR's cost on huge pages, and half of it without. An earlier series of three gave 174, 149 and 180. The snapshot's copy (30 ms) and `BenchmarkWire`'s cost for these
bytes come to about 115 ms encrypted and 85 plain, so even a perfect burst would be at the edge of the goals. Of what is left in an encrypted copy, half is the kernel's TCP, a quarter the cipher and an
eighth the hashes. The next step would be RDMA, for which no hardware was at hand.

## FIPS mode

Go's FIPS 140 mode drops X25519, which was the only key exchange on offer, so no two agents could meet. P-256 is now offered
too, and OCB is left out in that mode, since it is not approved.

The strict mode, `fips140=only`, also refuses GCM with a nonce that the caller chooses. Falling back to plain TLS records was
rejected: TLS reads ahead, and a plain wire needs the socket between records. So GCM now draws its nonce at random and sends it,
and the counter is authenticated as extra data, which keeps the records in order. That costs 12 bytes and one random draw for
each 256 KiB; it was not timed. It is the only form of GCM, so that machines without libgcrypt test what FIPS sites run.

Random nonces allow 2^32 records for one key. That is 1.1 PB, and a 40 GB node sends 0.9 PB in 76 days, which is too close to
ignore. A connection therefore fails at that count, and the next one has new keys.
