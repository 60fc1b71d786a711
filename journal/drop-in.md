# Serving VeloC's and SCR's interfaces

The calls map easily. The promises do not: a program that relinks has been written against what the real library lets it
do. Each choice below came from reading one of those libraries' example programs or sources with that in mind.

## Copy-on-write is off by default for VeloC
VeloC's own `heatdis_mem` checkpoints at its last step, frees its arrays, and then finalizes. That is legal, since VeloC has
copied them. Under copy-on-write the `munmap` voids the snapshot, and the kernel reports it only after the pages are gone.
The job would lose its last interval on every clean exit. Wrapping `free` and `munmap` was the alternative; it misses
Fortran's `deallocate` through other allocators, and static links. So the call copies, unless `KEDGE_SNAPSHOT=cow`.

## A vote comes after the snapshot
`VELOC_Checkpoint_mem` fixes the bytes, and `VELOC_Checkpoint_end(success)` decides later whether they count. Kedge commits
once all ranks are captured. Options:

- Snapshot at the end call. Wrong bytes if the program writes in between, which it may.
- A held state in the rank protocol. No extra memory, but one more state in the most delicate code that there is.
- Copy into a reused private buffer, and hand that to the agent in deferred mode at the vote. The pause is still one copy;
  the price is memory. Chosen. The one-call `VELOC_Checkpoint` has no vote and needs no buffer.

That copy was a plain `memcpy`, and 70% slower than the C interface's. With the core's streaming stores it pauses 4 ranks of 128 MiB for 17-22 ms,
against the C interface's 22-29. The first call takes 37-49 against 14-15, since it first touches the private buffer; to do that earlier would
double the memory of programs that never use these calls.

A rank that votes no calls `kedge_skip`, which was added for this. It needs no collective, so it also serves `VELOC_Init_single`.

## Several names in one history
VeloC keeps each name apart; Kedge restores one newest checkpoint. Saving "ice" would have hidden "ocean". Each checkpoint
therefore carries the other names. The first plan kept a private copy of each name as it was saved. That is wrong when one
rank votes no: the others hold a version that was never committed, and would carry it into the next checkpoint. It would also
double the memory of the usual one-name program. Now a change of name reads the others back from the saved checkpoint.

Versions are in a region's name, not its contents, so `VELOC_Restart_test` is a probe and moves no data.

## "No checkpoint" and "cannot read it" look the same
`VELOC_Restart_test` has one negative result, and SCR programs start afresh when `SCR_Complete_restart` fails. Two
checkpoints later, retention would have deleted days of work. Real SCR offers the next older checkpoint; a rank cannot ask
Kedge for that, since going back is a logged decision (`kedge rollback`). A run in that state may compute but not checkpoint.

## SCR's default is not its cache
With no settings SCR writes straight to the parallel file system, so existing programs may share one file among ranks, or
restart by opening paths themselves. Routing is local, so sharing shows only at the complete call, when it is too late.

- Always route to the node: a shared file becomes one sparse file a rank, and a restart reads zeros. A wrong answer.
- Detect and fail: safe, but an unchanged program loses its first checkpoint.
- Follow SCR and always write in place: safe, and Kedge does nothing.
- Write in place until one checkpoint has shown no shared file. Chosen; it costs one slow checkpoint in a job's life, and
  `SCR_CACHE_BYPASS=0` skips that. Rank 0 finds repeats among gathered 64-bit hashes of the paths.

## SCR's complete call waits
In SCR, success means that the checkpoint survives a node. Programs act on that: they delete older files, or exit. The
default keeps that promise, so the pause includes the time to saved. `SCR_KEDGE_WAIT=0` gives the files interface's pause.

## What the example programs showed
VeloC's three C programs and SCR's `test_api`, `test_api_multiple`, `test_api_multiple_file`, and
`test_ckpt` in C++ and both Fortran forms ran unchanged, twice each with a node wiped in between. `test_api_file`, which upstream
does not test, runs but does not find its checkpoint the second time. Nor does it on SCR 3.1.0, with no node lost: it routes a file
without `SCR_Start_restart`, and both libraries then return the name unchanged. To guess that such a route is a restart would send
another program's output into a directory that is about to be deleted. `heatdis_file` routes a
different name at restart than at the checkpoint, so the routed name cannot be the key. Kedge refuses overlapping regions,
which a program that swaps two arrays has for a moment; regions now move together, and real overlap goes through the private buffer.
