# A guess at a VeloC round's end pushed out the real one

Script: veloc-guess-ousts-whole-round. A model that tested [an earlier fix](veloc-upgrade-deletes-last-round.md) found this regression of it.

**How it showed.** A job was rolled back to its first checkpoint, finished that round, began another name, and crashed in the next round. No kept checkpoint had one version of the names that it reads.

**Cause.** The rollback's copy had a label like those of 0.3.0, so it counted as having every name. That was more than the real end of the round had, so it was kept instead.

**Fix.** The catalog keeps what the labels show, and adds what it guesses.

**Tests.** The script and `TestAGuessOustsNoWholeRound`, which both failed before.

**Cost.** In the first round after an upgrade, the catalog may keep a call that the guessed checkpoint makes needless.
