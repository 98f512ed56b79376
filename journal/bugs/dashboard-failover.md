# A dashboard that outlives its node

## The problem

The page is served by the node that it watches. When that node was paused, the page stayed green for the 12 s of its request's time-out. When it died, the page said to open another
node's, and named none. On a secured cluster the browser's own password prompt came back for a wrong token, with no reason.

## Freshness

Waiting for a request to fail is the wrong test, since it ties what is shown to a time-out. Each status now starts a 2.5 s timer, and the page turns grey when one runs out.
The panels of a task work alike: each remembers which choice it was fetched for, is emptied when the choice changes, and drops a reply for an earlier one.

## Moving

| option | why not, or why |
| --- | --- |
| Stay, and call another node | Every node would have to accept its peers' origins, under any name that a user reaches them by. That opens the guard that keeps other sites' pages out. A reload would still fail. |
| Go to another node without asking | If that one is down too, the browser's error page ends the script. |
| Ask with an opaque `fetch` | `connect-src` would have to allow any address, or the page, which needs no token, would list the nodes. An opaque reply from a proxy's error page looks like success. |
| Load the other node's icon, then go | Chosen. It widens only `img-src`, and an image that decodes came from a node. |

None but the last was built. It shows that a node answers, not that it serves; the page there says which.

A tab's storage belongs to one origin, so the token has to travel. It goes only to an address from the status, and never from https to http.

| how it travels | why not, or why |
| --- | --- |
| After the `#`, which the new page removes at once | Built first. It is never sent, but the browser's history may keep it. The test missed that, since it looked at requests, which lack that part. It now looks at every navigation. |
| In `window.name` | If the move failed, the next site in that tab could read it. |
| By `postMessage` to a frame of the other node | Browsers give a frame from another site other storage than its own tab would have. |
| In a form's body, and back in a cookie | Nodes would have to take a POST from another origin, and a cookie goes to every port of its host. |
| Not at all | A screen on a wall would stop at the sign-in form. |
| **Encrypted in `window.name`, with a fresh key after the `#`** | Chosen. Neither half is any use alone, and nodes need no change. |

Only the first and last were built, and only Chromium was tried. Firefox and Safari are said to clear the name between sites. The new page then asks for the token.

The page marks its calls with `X-Requested-With`, and a node then leaves out its Basic challenge. `credentials: "omit"` would also have stopped the prompt, but would drop the cookies of a proxy in front.

## What the tests caught

The move worked when a node was killed, and not when it was paused. I had told a node's own errors from network failures by whether they had a `code`.
A time-out's `DOMException` has one too: 23.

No test caught the next one; a screenshot did. Numbers stayed as text, to keep their digits, whenever JavaScript would print them differently from the node.
Java writes a small double with an exponent, so a bound showed as `4.663551401869159E-4`. The two are now compared by value.
