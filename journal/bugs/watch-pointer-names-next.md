# A set was saved with the pointer of the set before

Script: `test/bugs/libraries/watch-pointer-names-next.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** The pointer read `last=30 next=40`. Set 30 came back with `last=20 next=30`, so the program went on from 20, and the output had ten steps twice.

**Cause.** The first version that mentioned a label was taken to name that set.

**Fix.** A version from before the set was begun gives way to a later one that has the label in another place, and is as much like a file's name.

**Test.** The script, and `TestAPointerThatNamesTheNextSetTooGoesWithTheLast`.

**Cost.** A program that writes `next=30 last=20` some time before set 30, and needs that version with set 30, now gets the following one. Its writes are those of the script's program, and this error is the one that shows.
