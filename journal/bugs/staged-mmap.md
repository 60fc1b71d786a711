# A staged file's later bytes were saved

Scripts: staged-mmap and staged-same-tick. A model that reproduced the known bugs wrote them.

**How it showed.** A rank wrote to a staged file after the call, through a mapping or within one tick of the clock. The later bytes were saved and restored.

**Cause.** The agent reads the files after the call, and went by their modification times.

**Fix.** The call tries a read lease on each file, which the kernel refuses while anything can write to it. It copies a file that is refused, and the agent reads the copy.
The agent still checks the original's time and size. The first design renamed the copy over the original. A program that closes its file just after the call
would then have saved a torn file every time with no word, where it now gets a skip that says what to do.

**Test.** The scripts, which fail on 0.3.0.

**Cost.** Four more system calls for each file in the pause. A file that is open, or on a file system without leases, is copied in the pause and takes twice its room.
