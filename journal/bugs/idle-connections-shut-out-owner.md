# Idle strangers kept the owner out

Script: `test/privileged/access/idle-connections-shut-out-owner.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** Another user held 1,500 idle connections to the leader's ports, and `kedge halt` found no leader.

**Cause.** The places for handshakes were given out in order, and a silent connection kept one for 30 s.

**Fix.** When the places are full, those connections are closed whose turn it has been for 2 s. Closing simply the oldest would also hit a crowd of real nodes at a slow leader, and closing only those that have sent nothing is defeated by one byte. So the kernel says whose turn it is: nothing is unread, and this end has sent nothing for that long. That time includes the wait in the kernel's queue, so a long queue of idle connections empties at once.
