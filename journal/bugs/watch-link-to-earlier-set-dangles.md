# A link into an earlier set came back dangling

Script: `test/privileged/watch/watch-link-to-earlier-set-dangles.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A set links an unchanged directory of an earlier set. The durable checkpoint has only the link, so on new nodes the job can never resume.

**Cause,** by the finder's reading. Inside a set, a link to a directory is not refused (watched/inspect.go, `examine`), though `--prune` supports this shape.

**Fix.** A link to a directory of an earlier set counts as that directory, and comes back as a copy. Its bytes are saved with each set. A link that leads outside all sets stays a link, as in `kedge files`.
