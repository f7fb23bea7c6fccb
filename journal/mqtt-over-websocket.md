# MQTT over WebSocket, on the same port

**Verdict: the greeter answers the request, and the socket then frames and unframes a stream of bytes, below everything that knows MQTT. It stands.**

A browser can open no plain socket, so a page could not be a device.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The port | MQTT's own. A `CONNECT` begins with the byte 0x10 and a request with `G`. | A second port, or the HTTP port. Either needs another way through every balancer and gateway, and the second would take a socket out of `hyper`. |
| The framing | 130 lines in `transport`, which unmask in place and keep no buffer between reads. | `tungstenite`, from what we know of it and without a trial. It gathers each message in a buffer of its own, outside the lane's budget for input, and MQTT's packets need not end where messages do. |
| Pages | Refused unless their origin is listed. | Allowing a page whose origin is the host that it calls. A page that has pointed its own name at the broker would pass ([web pages](web-pages.md)). Paho for Python sends just such an origin, so that passes if the agent is no browser's. So does [a request with none of a browser's headers](bugs/paho-was-taken-for-a-page.md). |

Paho for Python was tried in both versions, with TLS and with messages of 3 MB. Chromium is tried without TLS, by the test of the example's map. Nothing was timed: a write costs one more copy.
