# Certificates that are renewed, and a company's authority

**Verdict.** A node reads its folder again every second, and each file counts by itself. A company's certificate is shown to clients and trusted for nothing. **This stands.**
Repeat with `make cases CASES=security`.

**Problem.** Certificates never expired, and were read once. Given a company's, the nodes ignored its renewal, clients failed while `/ready` said 200, and the company's wiki was an administrator.

## Who is a node

| Option | Outcome |
|---|---|
| An intermediate authority only for nodes | Not built as the rule. Many teams can get certificates and no authority. |
| A second certificate for calling, and the company's for serving | Not built. Every node would need the company's, and etcd has one file for both kinds of trust. |
| **The nodes keep their own authority, and others are shown `server.pem`** | Chosen. Nothing changes between nodes. A node says what it is by ALPN, and a caller that lies about that only gets a certificate that it does not trust. |
| **Under a company's authority, a shared name** | Also built, since people will try it, and it must not be open. It is the first name in the node's own certificate, so it needs no setting. etcd can check exactly one name. |

## Reading again

- A renewal replaces two files in turn, so a certificate is taken up only once it fits its key, its dates and its authority. `security renew` keeps the key, and changes one file.
- The etcd client keeps the certificate that it was made with. Its open connections hide that until a member restarts, so `security/renewal` restarts every kind of node after the expiry.
- etcd reads its certificate at every handshake, with a parser that passes over a block behind a byte-order mark. It is given checked copies in memory, by way of `/proc`. A copy in the data directory would have put the key in every backup.
  It reads its authorities only when it starts.
- A token key whose file is gone is dropped at once. One whose file or folder cannot be read gets one more second, since `cp` empties a file first. To keep it longer would fail open.

## TLS 1.2

rustls ends a connection with AES after 2^24 records, since that version cannot change its keys. At a thousand records a second that is under five hours, and each reconnection is a chance for a client's bug.
So the server prefers ChaCha20 there, which has no such limit. TLS 1.3 keeps AES.
