# Another VeloC job's run hides an edit

Script: `test/e2e/veloc/veloc-neighbour-drops-edit.sh`. A model found it, as a tester. No release had it.

**How it shows.** Two jobs share a `persistent` directory. The user edits the file of one that has ended, while the other runs. The restart reads Kedge's copy, with status 0.

**Cause.** The [note of runs](../scr-loose-routes.md#only-a-change-between-two-runs-is-an-edit) was named by the rank alone, so any job's run passed for this one's.

**Fix.** The note's name has the job's mark too: the bits that all of its checkpoints' tokens have in common. A file counts as edited only if its token is the restored checkpoint's, so that is the job whose runs matter. The store's name would not do, since a job that is moved would forget its runs.

**Cost.** Each job that has used the directory leaves one small note for each of its processes. A branch has its original's mark, so the two still need a directory each, as they do for their links.
