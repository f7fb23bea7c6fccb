# Clients that return all at once

**Verdict.** Greeter threads do TLS handshakes and check tokens, on cheap curves, and busy topics hear of a new owner first. **This stands.**
Repeat with `make drills DRILLS=returning-vehicles`.
