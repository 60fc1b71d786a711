# A hand-over waited for the dead nodes of the one before

Script: `test/privileged/copies/absent-donor-blocks-hand-over.sh`. A model saw it once under faults, and another repeated it. Its trigger: an ordinary fault.

**How it showed.** The first allocation fell silent with the only copies of some kept checkpoints, and the job resumed in the second. A third then asked in vain for 100 s, while the status said OK.

**Cause.** A job is not handed on while it has donors, and such a donor stays for 20 times `--restore-wait`. Each new leader begins that wait again. By default it is as long as a successor waits.

**Fix.** Once the job has resumed and a successor is ready, the donors get one `--restore-wait`. They are then listed as missed, so whichever allocation has the job takes them back when they wake. The script checks that too.
To carry them along as donors of the next epoch was weighed. Two allocations could then take the job back, which nothing tests.

**Cost.** None in data, since no restore waits for them by then. With no successor, each leader still begins the long wait again, and the job cannot save without the store meanwhile.

**Elsewhere.** A second missed allocation replaced the first in that list. It is now added to it.
