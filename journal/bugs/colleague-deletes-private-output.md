# colleague-deletes-private-output

Script: `test/privileged/access/colleague-deletes-private-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Under the umask 002, a private output in a sticky directory lives in `.NAME.kedge`, of mode 775. A colleague's `find -delete` removes the rows and their spare. The job then ends with 0, and the output lacks every saved row.

**Cause,** by the finder's reading. client/c/outputs/berth.c:51, 149 and former.c:24 make directories with 0777.

**Fix.** None has been tried yet, and the script is expected to fail.
