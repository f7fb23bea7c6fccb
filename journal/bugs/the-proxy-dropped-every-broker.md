# The shipped proxy dropped every broker after 20 days

**Who found it.** An independent test of outside services.

**How it showed.** The brokers' short names came from `/etc/hosts` or a search domain. Once `hold nx` had run out, all went into maintenance at once, for good. Names that gained an IPv6 address cut every client off within seconds.

**Cause.** The system resolves the names at the start, and HAProxy's own resolver from then on. That one reads neither source, and prefers IPv6.

**Fix.** Each broker is listed twice: at the system's address, which no resolver can take away, and at the one that HAProxy's resolver finds, preferring IPv4. To drop the resolver would have been shorter, but a broker at a new address would then never be found.
Our first try put `resolve-prefer` among the defaults, where it had no effect.

**Cost.** A broker that both find is checked twice as often.

**Tests.** The cases `proxy/names-that-only-the-system-knows` and `proxy/names-that-gain-addresses`.
