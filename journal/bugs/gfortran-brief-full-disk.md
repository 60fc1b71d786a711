# gfortran-brief-full-disk

Script: `test/privileged/outputs/gfortran-brief-full-disk.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The disk fills and empties between two checkpoints. Step 2 is saved and durable with a garbled output. The call of step 3 then fails, blaming the program for not appending. The next run resumes and ends with 0, and diff lists 1,422 wrong lines.

**Cause,** by the finder's reading. client/c/outputs/flush.c:59 only notices a file that is shorter than the unit says.

**Fix.** None has been tried yet, and the script is expected to fail.
