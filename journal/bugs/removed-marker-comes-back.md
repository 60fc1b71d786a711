# A marker that the program had removed came back with its set

Script: `review/removed-marker-comes-back`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** The program kept `UNFINISHED` in a set's directory while it wrote. The restore put that file back, so the program skipped the set, and its output had a step twice.

**Cause.** Every file that went was held under a second name and saved, for the programs that keep only their last set.

**Fix.** A file is left out if it went at least two listings before the next set was begun, or before the program exited, while the rest of its set stayed. It must also have at most 4 KiB,
and be smaller than some file that stayed. To leave out every file that goes early was rejected: a program may remove its parts one by one, each just before it writes the next.

**Test.** The script.

**Cost.** The first such set of a launch is still not saved. A larger file still comes back, and so does a marker that goes just before the next set is begun.
