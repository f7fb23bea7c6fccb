# A gateway's rules passed the firewall, and outlived their gateway

**Found by** a model tester, who gave the gateway a machine of its own.

**How it showed.** With default settings, the admin API answered an address that the machine's firewall barred on input. After `listen` had changed and `broker_http` had been taken out, the old port still answered. A gateway's start broke a container's connections on another address with the same port. A firewall that started after the gateway stopped all its clients, while `/ready` said 200.

**Cause.** Addresses are translated before routing, so forwarded packets never meet the rules for input, and the gateway looked only for rules on forwarded ones, and only at its start. It knew only the table of its present `listen`. It took every translated connection with one of its ports for its own.

**Fix.** The kernel forwards unasked only on a machine with no filter that sees packets after their translation. The gateway looks again every 2 s, and then relays, or puts its table back. The table admits new callers only for 10 s after the last look, so a retired gateway opens nothing. At its start a gateway removes each table whose `listen` no process holds, with its connections, unless its own rules cover that one's. A connection is the gateway's only if it was made to the gateway's address, and is masqueraded only on its way to a broker. A mark on connections was not used, since other programs use those too.

**Cost.** A machine with any firewall now relays by default, at nearly four times the CPU. The looks run `nft` twice every 2 s. For up to 2 s after a firewall starts, callers still pass it, and their connections are then ended.

**Tests.** `gateway/firewall-keeps-a-port-shut`, `gateway/earlier-rules-go` and `a_filter_counts_unless_it_sees_packets_before_they_are_translated`.
