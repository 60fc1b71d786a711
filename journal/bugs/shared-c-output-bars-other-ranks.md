# A C job cannot change its number of ranks if all ranks name an output that only one writes

Script: `test/privileged/outputs/shared-c-output-bars-other-ranks.sh`.

**Found by** a model, as a tester.

**Class:** PROMISE. The trigger is plain use.

**Promise:** The manual says that several ranks may name one output, and that a checkpoint of blocks and "same" regions restores on any number of ranks. This worked in 0.5.0.

**How it shows:** Every rank calls `kedge_output_path` for `energy.txt`, and rank 0 writes it with `fprintf`, between barriers. The job saves on two ranks. On three, the restore fails with "its region or file energy.txt does not have a place in a global array; launch 2".

**Cause:** `kdg_mark_outputs` in client/c/outputs/output.c now puts `HELD_BY_STDIO` in the mark of the rank that has the stream. So the marks differ between the ranks. `chart.add` in internal/format/atlas/chart.go takes them for two files with one name, and binds the checkpoint to its layout.

**Release 0.5.0:** It does not have this bug.

**Fix.** The flag has gone, with [the trust](later-ofstream-passes-for-c-stream.md) that it carried. A live mark's only other flag is for files of `--output`, each of which has one rank. **Cost.** None.
