# Equal rows escape their trial

Script: `test/e2e/outputs/equal-rows-escape-their-trial.sh`. A model found it, as a tester.

**How it showed.** A program opened its file of `--output` after its restore with no append, and wrote rows equal to the saved ones. Those rows were lost, with status 0, if the file had been read, if C or Python had closed it, or if no checkpoint followed. Release 0.6.0 was right.

**Cause.** Each of the three was an exemption from [the trial](equal-rows-outgrow-seed.md).

**Fix.** There are no exemptions, only [proofs](../proving-an-append.md). The script is unchanged. `late-opener-proves-its-append.sh` adds rows that do not repeat, rows after `kedge_close`, and two right programs.
