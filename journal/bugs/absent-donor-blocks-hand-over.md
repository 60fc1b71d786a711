# A hand-over waited for the dead nodes of the one before

Script: `test/privileged/copies/absent-donor-blocks-hand-over.sh`. A model saw it once under faults, and another repeated it. Its trigger: an ordinary fault.

**How it showed.** The first allocation fell silent with the only copies of some kept checkpoints, and the job resumed in the second. A third then asked in vain for 100 s, while the status said OK.

**Cause.** A job is not handed on while it has donors, and such a donor stays for 20 times `--restore-wait`. Each new leader begins that wait again. By default it is as long as a successor waits.

**Tried, and taken back.** Once the job had resumed and a successor was ready, the donors got one `--restore-wait`, and were then listed as missed. The script passed, and they brought their checkpoints when they woke. But that weakened promise 16, and the simulation refused it in 3 of 2,000 seeds, once for a pin. The script is expected to fail.
To carry them along as donors of the next epoch was weighed. Two allocations could then take the job back, which nothing tests.

**Elsewhere.** A second missed allocation replaced the first in that list. It is now added to it.
