# A set is saved with the pointer of the set before

Scripts: `libraries/watch-pointer-names-next` and `review/pointer-has-time-of-day`, which are open. A model that tested the clients and `kedge run` found both. 0.3.0 has them too.

**How it shows.** The pointer reads `last=30 next=40`. Set 30 comes back with `last=20 next=30`, so the program goes on from 20, and the output has ten steps twice.
Set 8 likewise comes back with `13:10:08 checkpoint 7`. The form `writing 8 checkpoint 7` did so once.

**Cause.** The first version that mentions a label is taken to name that set, unless a later one is more like a file's name.

**Two fixes were undone.** Each broke a program that 0.3.0 resumed. Other models found that when they tested the fixes, and their scripts stay as tests.

| Tried | What it broke |
|---|---|
| A version from before the set gives way to a later one that has the label in another place. | A pointer that lists the newest two sets, a second before the set. The job could not resume (`libraries/watch-pointer-keeps-previous`). |
| A version that is heard of while its set is the newest, with the label in a new place, wins. | `checkpoint 9 previous 8` just before set 9. The job ended with 0, and its output lacked a step (`review/pointer-just-before-set`). |

After their first set, `last=30 next=40` after set 30 and `40 previous 30` before set 40 are the same writes in the same order. No choice among the versions is right for both.

| Not built | Why |
|---|---|
| See whether a launch's first version comes before its first set. | The other program may begin with `last=0 next=10`. |
| Give each version to the set that is nearest in time. | A set may take longer to write than the steps between two sets. |
| Save no set for which the old rule and the undone ones choose different versions. | It would skip only the odd set for a time of day. But it would end both of the other programs, and 0.3.0 runs one of them. |
