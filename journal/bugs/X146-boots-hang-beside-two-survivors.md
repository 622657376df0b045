# Beside two nodes that have outlived a recovery, some boots hang until their timeout

Status: open

Found by: the second tester of the recovery's fixes. It is the rest of W73.

**How it showed.** Two of five nodes were paused, left out of a recovery, and then ran again. In 5 runs of 10, some boot got no answer for
30 or 45 s, and exited 3. With one survivor 10 boots of 10 succeeded, and with none 36 of 36.

**Cause.** Not proved. The relay gives hellos to the nodes in turn, survivors too, and a program leaves a survivor's session only when its
query is answered with the activation.

**Left to try.** Have the relay prefer nodes that are not outdated. It has no test yet.
