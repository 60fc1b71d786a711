# One way to resolve a path

**The problem.** `filepath.Abs` joins `$PWD` and drops `..` by its text. The kernel goes up from where a link leads. Users reach scratch through a link in their home directory,
so `../store` was one place for `ls` and the model, and another for Kedge. Models showed five bugs from that, among them a reset of another job.

| Option | Why not |
|---|---|
| Resolve every link | Naming a store would touch a file system that may hang. A link that is the same on all nodes may also lead to different paths on each. |
| Keep `$PWD`, and resolve only before `..` | A link such as `current` can be pointed elsewhere under a running job, while the model stays where it is. The C library uses the kernel's directory too. |
| Refuse `..` | It is plain use. |
| **The kernel's directory, and links only before `..`** | Chosen, as `vfs.Abs`. |

`vfs.Real` follows all links, even one whose target is missing. It replaces two functions that each did so, in the store and in `kedge files`. `forbidigo` keeps `filepath.Abs` out.
Python's `os.path.abspath` has the same flaw for `link/..`, and the reader now uses `realpath`.

**What a lint cannot see.** `filepath.Clean`, `Join` and `Dir` drop `link/..` as well, so a user's path must be resolved before any of them.
The name of an agent's default socket is still made from the store's path by its text, as the C library does it.

**Cost.** One `readlink` for each `..`, by reasoning.
