# Outputs: the files that a script may hold

A model that had not written [the rules for outputs](outputs-by-rule.md) closed their last wrong answer, and then reviewed them.

## A script out of sight
Without `kedge run`, a script that holds an output looks like a rank on a lost node. Its lines cannot be let into the output. But they need not vanish, as they did when the restore removed the old inode's last name.

| Way | Why not |
|---|---|
| Ask for a read lease, which fails if anyone can write | It would pass the script, which uses one kernel, and prove nothing on a shared file system. |
| Make the old inode the cut | A cut begins at its offset. To move the tail to the front races with the script, and late lines would lie in a file that a roll forward reads. |
| Make the old inode the spare | A thawed rank would write to the spare. |
| Keep the inode, and empty it | A line that comes between the look and the `ftruncate` is lost. |
| Keep it, and punch a hole at once | A `cp` that is under way would copy zeros. |
| **Link it into `NAME.kedge-old`, and let the next restore punch out what the output has too** | It costs one copy in all, and an inode and up to 64 KiB beyond the cut for each restore. No restore reads it. |

A file with a second link is never punched, since it may be a user's backup. Where holes cannot be punched, each restore costs a copy. A reader that spans two restores gets zeros.

The verdict of `script-begins-to-hold-output.sh` was "refused, or each step once and then the line". No design can meet that, so it is now "refused, or each step once, and the line is where the manual says".

The same loss was then found under `kedge run`, which sees only the scripts around it. A script that it starts makes a new file at the output's name, and a rank on another node deleted that. It is kept in the same way, and becomes a cut when `kedge run` ends.
