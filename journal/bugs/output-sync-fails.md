# A watched job counted output whose sync had failed

Script: output-sync-fails, with `MODE=watch`; output-sync-fails-library.md has its other half. A model that tested Kedge's assumptions about the kernel found it.

**How it showed.** The output's disk failed its writes for one step. That set was passed over and the later ones were saved. After a remount the output had 2 MiB of zeros.

**Cause.** Linux reports a lost write to one sync only, so the next set's sync succeeded.

**Fix.** A failed sync ends the launch, and the next one cuts the output back to a length that was synced. Keeping the output open, to see an error that
the program's own sync has consumed, was not built: the watcher's descriptor would make a closed output look open.

**Test.** The script. **Cost.** One relaunch.

`watched-output-sync-fails` is the half of this for `--watch`, with a mark and steps in its names.
