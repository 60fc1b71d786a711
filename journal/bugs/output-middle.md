# Another experiment's file passed for the output

Script: output-middle. The documents of 0.3.0 listed it as a limit, and a model that reproduced the known bugs wrote the script.

**How it showed.** Two files of ocean fields began and ended with land. The restore cut the wrong one and the job appended to it.

**Cause.** A mark summed only the first and last 16 KiB.

**Fix.** A mark also has a running sum, which a restore checks; see ../the-clerk.md. It covers all that the call before had marked, if there was time to read it, and 1 MiB more.
What lies between that and the last 16 KiB is not covered.

**Test.** `TestAChangeInTheMiddleOfAnOutputIsNoticed`, and the script. `TestAMarkOfRelease030HasThreeWords` restores the older mark.

**Cost.** A mark has five integers in place of three. Each appended byte is read back once, and a restore reads the whole output.
