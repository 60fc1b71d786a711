# Huge pages

**Problem.** On small pages, page tables cost more than the copy, on both sides of a snapshot. A small probe gave these,
in ms for 256 MiB, on an idle 32-core AMD EPYC VM with Linux 7.3, `enabled=madvise` and `shmem_enabled=never`.

| | Small pages | Huge pages |
|---|---|---|
| A region: first touch | 242 | 28-34 |
| Write-protect; lift; unregister | 8-9; 9; 9 | 0.02; 0.05; 0.02 |
| A buffer: allocate and touch | 178-237 | 24-25 |
| Map it in a rank; unmap it | 27-29; 34-37 | 0.7; 0.8 |

In the product, cow on small pages pauses for 9-13 ms and costs 57-68, where a copy costs 15-30.

## Regions

- `kedge_protect` calls `MADV_HUGEPAGE`, which is free, and serves all pages touched later, a restore's too. It takes in
  the partial pages at both ends: advice on part of a mapping splits it, and `mremap` refuses a split one.
- Pages touched earlier need `MADV_COLLAPSE`, which took 1.1 s for 256 MiB. The agent cannot do that for a rank without
  `CAP_SYS_NICE`. So the helper thread does, 2 MiB at a time, between snapshots, three times a region at most, and only
  if cow or deferred can gain. A short run on a shared core can lose more by it than it wins; `KEDGE_HUGE_PAGES=0` is for that.
- `auto` asks `PAGEMAP_SCAN` at each call, and copies a region that is over a quarter on small pages. A remembered answer
  would go stale, since a fork splits huge pages. Before Linux 6.7 there is no such call, and `auto` trusts the collapse.
- Protection is lifted by aligned 2 MiB blocks, since less would split the page. Chunks are cut from the shard and do not
  line up with blocks, so a fault needs two of them.

## Buffers

Collapsing a filled memfd took 556 ms, and looked useless. Writing one byte in each 2 MiB and collapsing the holes takes
24, works without root, and ignores `shmem_enabled=never`. The agent allocates that way. A rank maps buffers on a 2 MiB
boundary, keeps eight mappings, and fills their page tables in the background after `kedge_protect`.

**A trap in measuring.** The first of three identical collapses took 863 ms, not 24. The likely cause is memory that the
VM's host had yet to back, which may also be most of the 1.1 s above. First pauses of 0.5-1.5 s showed up when the
benchmark's host was still allocating its buffer, so it now allocates first. A real job now waits for the allocation
in its first probe ([offers.md](offers.md)).
