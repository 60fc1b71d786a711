# A relaunch forgot how large sets are

Script: watch-short-after-relaunch. A model that tested the limits in the manual found it.

**How it showed.** The first set after a relaunch had a thousandth of the usual size, and was saved as the job's result with exit status 0.

**Cause.** The sizes lived in the session. A new launch knew one set, and with one sample the last set was never doubted.

**Fix.** Each node's record carries its files' history. With one sample, as after an upgrade, a last set is still refused below an eighth.

**Test.** The script, and `TestOnlyWholeSetsOfGeneratedProgramsAreTrusted`, which relaunches from the records' JSON.

**Cost.** The record gains the field `model`, about 100 bytes for each file. Older records are read as before.
