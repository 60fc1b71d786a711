# srun's real path led to kedge

Script: `stand-in-real-path.sh`. A model that tested [an earlier fix](stand-in-drops-shellopts.md) found it. It came with that fix, and was never released.

**How it showed.** A script ran `$(readlink -f $(command -v srun))`, and got an unknown command.

**Cause.** The stand-in was a link.

**Fix.** It is a script whose interpreter is `kedge`. It stays a link only where that cannot run: on a `noexec` mount, or if the path of `kedge` is long or has a blank.

Another model then found that a link to that script failed if it had another name. Links are now followed before the name is read.

**Test.** The script.

**Cost.** In those places the bug remains.
