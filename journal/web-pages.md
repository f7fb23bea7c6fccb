# Web pages: check the name and the origin on every port

**Verdict.** Every HTTP port checks a request's origin and host name, and etcd's JSON gateway is off.
**The choice of host names is superseded** by [what to refuse](refusals.md#host-names). The rest stands.

**Problem.** A node without credentials listens on loopback, and we took that for safe. An independent audit deleted a topic with
the request that any web page can make a browser send, and read one through DNS rebinding.

**Cross-site requests.** `Origin` must match `Host`, unless `Sec-Fetch-Site` settles it. We reasoned about two rivals and built
neither. Requiring a JSON content type would break `curl -X POST`, which half of Pulsar's routes are called with. A token against
forgery would break every stock tool. One gap is left: over plain HTTP, a browser sends neither header with the `GET` for an image.
So we looked for `GET`s that change something, and found one: `partitions?checkAllowAutoCreation=true` creates a topic. It is refused
when the `User-Agent` is a browser's, which a page cannot alter without also sending its `Origin`.

**Rebinding.** Only `Host` tells. The price is that a tool which uses a name unknown to the node is refused too, until someone sets
`allowed_hosts`; the error says so. Refusing only browsers' `User-Agent`s would have spared that, but after rebinding the request is
same-origin, and the Fetch standard lets a page set that header. We also decided against letting every name without a dot pass, as
it would have suited Docker: a neighbour on the same Wi-Fi can answer for such names. With TLS there is no check, because the
certificate is one.

**etcd** was worse than our own ports. Its JSON gateway takes a `POST` from any origin and can delete every key, and it sends
`Access-Control-Allow-Origin: *`. Its `--cors` flag only hides answers, so the gateway is now off. Its port for other members has no
host check at all, and takes Raft's messages over HTTP. There we turned on etcd's self-signed TLS. The rival was a relay in front of
both ports, which would have kept the gateway for scripts. We only reasoned about it: it would put a thread of ours on the path of
every takeover, for the sake of a debugging aid.

**The binary ports** needed nothing. Each method's first four bytes, read as a frame's length, are over the limit, so the node hangs
up before it reaches a body. A test now holds that.

**What we guessed wrong.** That `Sec-Fetch-Site` is always sent. We had thought only of `127.0.0.1`, where it is.
