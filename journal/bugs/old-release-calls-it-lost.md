# Release 0.2.0 takes newer files for damaged ones

Script: `operator/old-release-calls-it-lost`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried.

**How it showed.** One allocation ran 0.2.0 by mistake, and logged the newest checkpoint as lost. `kedge export` then gave the step before, and said nothing. No file was deleted.

**Cause.** Bundles gained a codec, and kept format version 2.

**What to try.** Write version 3, with a fixture, and have the readers say when they pass over a lost newest checkpoint.
