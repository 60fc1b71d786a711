# A lost VeloC checkpoint was hidden by another name's

Script: `veloc-lost-name-reported-saved.sh`. A model that tested the connectors found it.

**How it showed.** Ocean 20 was skipped and ice 20 was saved. The wait and `VELOC_Finalize` both succeeded.

**Cause.** A later checkpoint was taken to make up for an earlier one, but it carries only the saved versions of other names.

**Fix.** The library remembers each name whose latest version failed. The next wait fails once, `VELOC_Finalize` fails, and that
name's next checkpoint waits for its result.

**Tests.** The script, and `TestVeloCReportsANameThatIsNotSaved`, which needs no timing.

**Cost.** That one checkpoint is not asynchronous.
