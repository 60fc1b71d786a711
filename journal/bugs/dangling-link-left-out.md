# A link to nothing was left out of its set

Script: `dangling-link-left-out`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** A link in a set's directory, whose target did not exist, was not saved, and the restore moved it aside.

**Cause.** The listing followed each link, and took this one for a file that had gone.

**Fix.** The inspection adds each link to nothing that is in the set's directories then. One whose target was there, and has gone since, still keeps its set from being saved.

**Test.** The script.

**A wrong turn.** At first the listing took such a link for a part. A model that tested the fix showed, in `lock-link-comes-back`, that a lock was then held once it was removed, and came back with its set.

**Cost.** Each inspection lists the set's directories. Such a link is still lost if the program removes the set before it is saved.
