# One freed region ended all checkpoints under KEDGE_SNAPSHOT=cow

Script: cow-never-again. A model that tested the clients and connectors found it.

**How it showed.** A region was freed during a snapshot. That one was skipped, and every later call gave `KEDGE_EUNSAFE`.

**Cause.** A void closes the userfaultfd. By default the rank then goes on with copies, which a forced mode forbids.

**Fix.** With the mode forced, the next call opens a new one.

**Test.** The script, which fails on 0.3.0. **Cost.** None.

`TestChangedMappingsVoidCowAndEndIt` demanded the refusal. As `TestChangedMappingsVoidOneCow`, it now checks the next checkpoint's bytes.
