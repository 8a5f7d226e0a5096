# A webhook's addresses, headers and secrets

Subject: Requests, files and sinks. Status: current.

## Addresses

A webhook called only the first address of its name, so a receiver on the second of two got nothing. The cause was our own guard: we look the name up ourselves,
so that the address which was checked is the one that is called, and had thereby lost the fall-back that HTTP clients have.

| Option | Verdict |
|---|---|
| Let the client resolve, and check in a connection hook | Not tried. The check would come after a packet had gone to the address |
| Race the addresses | Not tried. It needs a pool of our own, to save 4 s once for each failure |
| A random address for each try | Half of all requests wait out a dead one, for as long as it is dead |
| **In turn, starting at the last that worked** | Chosen |

A try goes on to the next address only if it never connected. After a request has been sent, a second within the same try would double the load on a receiver
that is failing, and pass over its `Retry-After`. But the next try starts elsewhere, since one proxy of a pair may accept connections and answer 502.
Addresses that are not allowed are left out, and the name is refused only if none remains, so a name with a public and a private address works by the first.

## Where headers and old secrets are kept

In the sink's own row, and refused with a 409 until the cluster is at level 4. A table of their own would have survived an old node's rewrite of the row,
but an old owner would still have posted without the token, and signed with one secret, so the gate was needed either way. In one row they also change,
are removed and are backed up with the sink, with no further code.

- No refusal repeats a value, nor a malformed name, which is most likely a whole header with no colon.
- Netty's errors quote a malformed answer, which could echo a header into the sink's status. They are replaced by a fixed sentence.
- A sink's URL cannot be changed, so a key that manages sinks cannot send a stored token to another host. Redirects are not followed.
- `set-headers` was not asked for, but tokens expire, and the only other way was a new sink, which loses the old one's place.

## Changing the secret

Standard Webhooks allows several signatures in one header, so the old secret signs as well for a while.

- The first design kept one old secret. Then whoever loses the new secret and runs the command again cuts off the receiver, which still has the first. Up to four are kept.
- A copy of the request must not change the secret again, nor print one that was never saved. The row names the request that chose its secret, and the answer is read back from it.
  A late copy, also of the request that added the sink, is not shown a later request's secret.

`webhook-timestamp`, the end of an overlap and a dated `Retry-After` all go by the majority's clock. Libraries refuse a timestamp that is five minutes out,
so one node with a wrong clock used to stall every webhook of its shards.
