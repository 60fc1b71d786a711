# A routed directory on another file system stranded the job

Script: `test/privileged/scr/scr-directory-on-other-file-system.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The routed directory is a link to scratch. The first checkpoint is durable, yet its call fails, and so does every later `SCR_Init`: "Invalid cross-device link".

**Cause,** by the finder's reading. Files are staged beside the link (client/scr/paths.c:97; client/scr/place.c:55).

**Fix.** A move that crosses file systems is a copy and a rename. That also serves what is set aside, and frees a job that 0.5.0 has stranded. Such files are written twice.
