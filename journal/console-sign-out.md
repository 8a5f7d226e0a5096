# A sign-out that Back cannot undo

Subject: Requests, files and sinks. Status: current.

## The problem

Signing out cleared the tab's storage and reloaded the page. Two things outlived that.

1. **An earlier copy of the page.** Leave the console for another site and come back by its address, and the first copy is frozen in the browser's
   back/forward cache, with the key in a variable. After a sign-out in the second copy, and another operator's sign-in, Back thawed it: live, and able to edit.
2. **The history's addresses.** The address holds the view, so Back gave the next user the last one's device, zone and place on the map.

A third turned up while writing the test. A reload waits for the node, so with a frozen node, or a press of Stop, the signed-out page stayed on the screen and kept working.

## Options

| Option | Verdict |
|---|---|
| `Cache-Control: no-store`, or an `unload` handler, to stay out of the cache | Not tried. Whether either keeps a page out is each browser's own choice, and neither helps with 2 or the reload |
| On `pageshow`, compare the key with the stored one | Not tried. The thawed page is painted, and its timers run, before a reload replaces it |
| Revoke the key | It is the operator's key, which its programs use too |
| A cookie with a session on the server | A new kind of state in the control group, and a way in for forged requests, for no gain over the next row |
| **End the page when it is hidden or signed out** | Chosen. It drops the key, aborts its work and removes the app, and reloads if it is ever shown again. It costs a reload on coming back from another site |
| Keep views out of the address | Loses links to a zone or a visit |
| **Mark each history entry with a random id of the sign-in** | Chosen. An entry with another id is emptied before anything reads it. A link that is opened afresh has no mark, so it still works, also through the sign-in form |

A sign-in that still waits for the node is aborted too. Otherwise a thawed page would finish it, and store the old key over the new one.

## What stays

A page cannot erase the browser's list of visited addresses, which names zones and devices. The manual says so. Another tab has a sign-in of its own.

## The tests

`ConsoleIT.backUndoesNoSignOut` asserts that the page really came from the cache, since it would pass for the wrong reason in a browser that has the cache off.
On release 0.3.0 it ends signed in as the first operator.
