# A pointer that comes before its set, and lists two sets, is saved a set early

Script: `test/bugs/libraries/watch-pointer-keeps-previous.sh`. A model that tested [the fix for pointers that name the next set](watch-pointer-names-next.md) found it. 0.3.0 resumed this job.

**How it shows.** The program writes `restart.40 restart.30` a second before it begins the set 40. The set 30 comes back with that text, and each launch fails to find `restart.40`.

**Cause.** That version came after the set 30, and has its label in a new place. So does `next=40 last=30`, which does belong to the set 30.

**It is open.** After their first set, the two programs make the same writes in the same order. To undo the fix would bring back a wrong output with status 0, and this error shows.
To go on, have the script write the pointer anew from `KEDGE_RESTORED_SET` before it starts the program.

| Not built | Why |
|---|---|
| See whether a launch's first version comes before its first set | The other program may begin with `last=0 next=10`. |
| Give each version to the set that is nearest in time | A set may take longer to write than the steps between two sets. |
