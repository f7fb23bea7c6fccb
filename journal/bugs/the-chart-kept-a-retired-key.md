# Under the chart, a retired token key would have stayed trusted

**Who found it.** An independent test of outside services, by reading.

**How it showed.** It has not been shown, since no kubelet has run the chart.

**Cause.** The volume named each file. By the kubelet's source, its whole update fails once a named key has left the Secret. So running pods would keep the retired key, and get no renewed certificate.

**Fix.** The token keys have a Secret of their own, and both are mounted whole. A new key, `oidc.toml` and `server.pem` therefore arrive too.

**Cost.** An installed chart needs the second Secret before its pods are next deleted.

**Tests.** `the_chart_mounts_its_secrets_whole` checks only the template's text. `make chart` runs the nodes on the files of both Secrets.
