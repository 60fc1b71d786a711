# A rehearsal did not judge the stop of a job that asks for advice at every step

Script: `test/e2e/rehearse/rehearse-stop-unjudged-in-usual-loop.sh`. A model found it, as a tester. Release 0.7.0 has it too.

**How it showed.** A model with the usual loop took a wrong checkpoint at a stop. The rehearsal said `EXACT`, and a real stop and resume gave a wrong result.

**Cause.** A rehearsal advises a checkpoint at every call, so the first steps came in a row. That was taken for steps that only count checkpoints, as SCR's do. A stop shifts those, so no checkpoint or unnamed file was compared.

**Fix.** Steps in a row are the job's own if the job does not use SCR, each call for advice up to the stop had one step, and both runs came to their end at the same step. Telling SCR by its region alone was the first idea. It would refuse a right job that counts its own checkpoints.

**Test.** The script, which failed before the fix. `rehearse-stop-refuses-counted-steps.sh` has the job that counts.

**Cost.** A job that counts its checkpoints, asks for advice once between each two, and has as many after a stop as without one, is taken for one with steps of its own, and can be refused. A later fix [judges the stop with `--checkpoints` too](rehearse-stop-unjudged-when-cut-short.md).
