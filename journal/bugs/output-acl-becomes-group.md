# output-acl-becomes-group

Script: `test/privileged/access/output-acl-becomes-group.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An output of mode 600 with an ACL for one colleague comes back from a resume as 660 with no ACL. The whole primary group can read and write it.

**Cause,** by the finder's reading. client/c/outputs/berth.c:46-49 copies the ACL's mask as the group's rights; so does rewind.c:519.

**Fix.** None has been tried yet, and the script is expected to fail.
