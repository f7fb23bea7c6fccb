# How a command finds its cluster

**Verdict.** A command's flags name its cluster, or else a saved context does, and a context's credentials go nowhere else. **This stands.**
Repeat with `make cases CASES='security/contexts security/wrong-token-or-port'`.

**Problem.** There were four families of flags, and two variables for the credentials. With an expired token `produce` waited for 30 s, and then said that the connection had closed. Without the variable, `cluster up` waited for two minutes on a healthy secured cluster.

| Choice | Why |
|---|---|
| A flag that names a cluster gets none of the current context's credentials. | Otherwise a production token would be sent to whatever `--url` names. `--context` with a flag does combine them. |
| A command says on standard error when it uses the current context. | `accept-loss --yes` must not reach the wrong cluster in silence. |
| A context names a token's file, and holds no token. | The file can be renewed, and the contexts can be shared. |
| With `--dir`, the credentials come from the nodes' own settings. | Whoever can read a node's key is an administrator already. One who brings a token is judged by it. |
| A refused connection is reported at once, and still waited out. | Scripts start a broker and publish in the next line. A bad token or certificate, or a port of another kind, ends the command, since waiting changes nothing. |

We did not ask a broker for the other addresses, which would have made one URL enough. The commands that need etcd are the ones for when no broker runs.
