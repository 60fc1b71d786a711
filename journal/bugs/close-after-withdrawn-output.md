# kedge_close waited for the sync of a checkpoint that was of no more use

Script: close-after-withdrawn-output. A model that checked the fixes of the client libraries found it.

**How it showed.** An output's sync hung. The program withdrew the output and saved a later checkpoint. `kedge_close` then waited for `KEDGE_REQUIRED_TIMEOUT`, which is ten minutes. Release 0.3.0 closed at once.

**Cause.** A close, a restore and an exit wait for the snapshot that the sync holds up, and did not ask what had become of it. When the time was up, they blamed the latest call for it.

**Fix.** The wait ends once that snapshot's call is skipped or a later one is saved, and a timeout counts only against that call.

**Test.** The script. **Cost.** None.
