# A group's secret follows the trees

**Problem.** A secret passed only over a session between two members. With `peers = "post-*"`, two vehicles may never
have one, so a channel that the post did not list was silent: 0 of 1,200 packets. A distant member also lost the first
23 of 150 packets to a route search and a handshake.

**Options.**

| Option | Verdict |
| --- | --- |
| The post keeps the secret of every group that its peers list. | Not built. It could then read every channel, and a chain without a post gains nothing. |
| Each member solicits all others at its start. | Not built. It costs idle bytes in proportion to the square of the members. |
| A member that lacks a secret asks its holder along the trees. | Built. It costs nothing until a secret is missing, and then one request of 36 bytes and one answer of 105. |

**Design.** The request names the holder, and carries the asker's public key. The answer is sealed under the X25519 secret
of the two static keys, so a forwarder cannot read it by listening. A forwarder that asks gets the secret, as it always
could by listing the group. With certificates, the link key is the proof of admission. Without them, only peers answer
each other.

- Each node sends such a message back the way that its receiver's last packet came. Flooded, the requests of 1,000
  members would make a million packets at a post. That figure is arithmetic; no fleet of that size was run.
- A small fleet asks at the first sealed packet. A large one waits 1 to 2 s, and any node 5 to 10 s for a secret that
  only a beacon names, because a neighbor's session is cheaper.
- A sender that does not list the group joins its trees while nobody has given it a secret, so that it can be asked.

**Result.** The star fleet's case passes, and the distant member hears at least 145 of 150 packets.

**Limit.** Two holders of a link key can exchange a secret although their certificates do not make them peers. The
manual already promised that every member is reached.
