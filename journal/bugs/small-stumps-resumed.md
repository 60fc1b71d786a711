# Three stumps that each lack little are resumed from

Script: small-stumps-resumed.
lammps-closing-text-unseen, small-exchange-stops-relaunch and stump-ends-at-section guard against the fix that was tried. Models that checked the fixes to watched sets found them.

**How it shows.** Three sets in a row lack a twentieth of their only file. The third is saved, and a relaunch starts from it. The checkpoint before
is pinned, for the first four such cases.

**Cause.** By sizes alone, these are the sets of a healthy program. LAMMPS writes them when it has lost a few atoms. GROMACS wrote seventeen files of 38,164 bytes and
then seven of 37,708, all whole.

**The fix that was built, and undone.** Any lasting loss left a doubt, which stopped the next launch until the user unpinned. A file was excused if it ended in the same
eight bytes as the last trusted one, and had them nowhere else. The script passed, but a model that tested the fix found seven faults within half an hour.

| Kind | What happened |
|---|---|
| Healthy jobs stopped after one crash | A file that falls back each January, and ranks that exchange 1% of their particles. LAMMPS too, whose files also begin with their closing text. |
| A new wrong answer | A file that lacked its last section ended as the whole ones did, and was saved at once. |
| The bug remained | After four pins, after an unpin during the launch, and beside a file that grows. |

Each could be patched. But healthy files that shrink are far commoner than three such stumps, and every one with no closing text would still need its user.
The closing bytes also spared GROMACS a status of 70 when its last file is one of the shorter. That went with them, since it would accept a file that lacks a small section.

| Not built | Why |
|---|---|
| Relaunch from the trusted set, and take the same short sizes as proof | A limit on a file's size gives the same stumps again. The trusted set may be weeks old, and promise 4 lets only the user go back. |
| Never save such sets | A program that has shrunk would run unprotected. |
| Look for a full disk or quota | It may be free again by then, and programs give sets up for other reasons too. |

Three more scripts showed holes in the fix that was undone: `fifth-doubt-has-no-pin`, `growing-neighbour-excuses-stumps` and `unpin-blinds-the-launch`. Without it they are this bug again, and their controls fail too, so they are not kept.

**What a rule would need.** A healthy program whose file shrinks by a twentieth makes the same calls, with the same bytes, up to the relaunch. The manual allows it, and 0.3.0 relaunched it from the
third set, as it does the stumps. So whatever stops this job stops that one. Only knowledge of the format helps, and Kedge has [that of GROMACS](gromacs-last-set-shorter.md).

Closed by [the one rule](../one-rule-for-watched-sets.md) (`small-stumps-resumed`): no number of short sets makes them whole, and the job ends with 70.
