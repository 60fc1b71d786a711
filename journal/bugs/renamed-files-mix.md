# Renamed files of different steps were paired

Script: renamed-files-mix. A model that followed up other testers' leads found it.

**How it showed.** The ice model renamed its file once more than the ocean did. Every set then had the ice of the step before.

**Cause.** Fixed names were paired by counting renames, and nothing checked the count.

**Fix.** The pauses must agree with it. A set is saved only once the pause after it has outlasted the longest within it, and not if the set before it
failed that test. Three clear disagreements in a row end the job. Pairing by the pauses alone was rejected, since a program whose second file is slow
looks the same. Watchers report a rename's age, so no two clocks are compared.

**Test.** The script and `TestRenamedFilesArePairedOnlyIfThePausesAgree`.

**Cost.** A set of several names is saved later, by the time between them. A program that always takes longer between its renames than after them must
label its files.
