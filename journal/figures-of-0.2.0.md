# The figures of release 0.2.0

**Verdict.** Batches and backlogs are faster than in 0.1.0, and a message from few sockets is 7 to 9% cheaper at 400,000 a second. **The main job is slower**: its highest rate was 158,000 to 202,000 a second, beside 192,000 to 202,000. That was found too late to be traced. [The manual](../docs/concepts/performance.md) has the method.

## The builds and the machines

The version was raised before [the profile](profile-guided-build.md) was recorded, at `b6d4eb17`, since the symbols hash it. The recording now also has a feed over TLS, MQTT devices and a backlog. A build of that commit with the compiler's warnings switched on found no function that mismatched. The features that were merged afterwards are not in the profile, and nobody counted how many busy functions they changed.

Two virtual machines with 32 EPYC cores and ext4 ran the rest. The first had `d1d63981` with the new version and profile, and the second `3a2b7176`. Release 0.1.0 is `c27398b7`, with its own profile, and it made the load of the ladders. Each cell lists the rounds in order, and a dash is a rung that a ladder did not reach.

## The main job

`tools/yardstick/ratio NEW OLD --seconds 5`, on the second machine. The highest rates, in thousands, were 158, 202 and 174; for 0.1.0, 202, 192 and 201; and for the floor, 209, 289 and 292. That is 0.76, 0.70 and 0.60 of the floor, where the aim was 0.8. The CPU at 100,000 was 1.48, 1.34 and 1.47 times the floor's, where the aim was 1.2.

| | Thousands a second | Publish p50, ms | p99, ms | CPU a message, µs | Cores stolen |
|---|--:|---|---|---|---|
| 0.2.0 | 50 | 2.37; 2.14; 2.30 | 3.6; 3.3; 3.6 | 65.3; 54.5; 61.7 | 0.01; 0.00; 0.01 |
| 0.2.0 | 100 | 2.81; 2.56; 2.65 | 5.0; 4.2; 4.6 | 46.8; 41.4; 42.0 | 0.02; 0.01; 0.01 |
| 0.2.0 | 150 | 4.22; 3.33; 3.97 | 9.0; 6.8; 8.3 | 43.2; 40.4; 41.4 | 0.07; 0.01; 0.11 |
| 0.2.0 | 200 | 5.92; 4.25; 5.02 | 17.0; 9.5; 11.9 | 35.5; 33.6; 34.3 | 0.07; 0.01; 0.09 |
| 0.2.0 | 240 | 12.22; 6.88; 8.57 | 37.6; 19.8; 26.1 | 31.7; 30.7; 31.0 | 0.16; 0.02; 0.29 |
| 0.2.0 | 280 | -; 11.39; - | -; 39.7; - | -; 27.3; - | -; 0.02; - |
| 0.1.0 | 50 | 2.35; 2.19; 2.24 | 3.6; 3.3; 3.5 | 67.1; 58.3; 59.0 | 0.00; 0.00; 0.00 |
| 0.1.0 | 100 | 2.72; 2.51; 2.54 | 4.6; 4.2; 4.4 | 46.1; 41.0; 41.1 | 0.00; 0.00; 0.00 |
| 0.1.0 | 150 | 3.20; 3.06; 3.17 | 6.6; 5.7; 6.5 | 37.0; 36.1; 36.5 | 0.01; 0.01; 0.01 |
| 0.1.0 | 200 | 4.03; 4.67; 4.51 | 9.5; 10.8; 9.9 | 32.2; 33.5; 32.8 | 0.01; 0.01; 0.01 |
| 0.1.0 | 240 | 6.85; 6.08; 6.69 | 28.9; 25.0; 24.7 | 29.8; 29.6; 29.9 | 0.01; 0.01; 0.02 |
| 0.1.0 | 280 | 11.39; -; 7.90 | 39.4; -; 30.3 | 26.6; -; 26.0 | 0.01; -; 0.01 |
| The floor | 50 | 1.70; 1.68; 1.67 | 2.6; 2.6; 2.6 | 46.3; 44.7; 45.7 | 0.01; 0.00; 0.00 |
| The floor | 100 | 1.93; 1.87; 1.87 | 3.3; 3.2; 3.1 | 31.6; 31.0; 28.6 | 0.01; 0.01; 0.00 |
| The floor | 150 | 2.43; 1.98; 1.96 | 5.3; 3.5; 3.5 | 25.7; 25.0; 24.6 | 0.34; 0.02; 0.01 |
| The floor | 200 | 4.54; 2.61; 2.38 | 8.6; 5.3; 4.8 | 22.0; 22.5; 21.6 | 1.76; 0.04; 0.05 |
| The floor | 240 | 6.33; 3.31; 3.84 | 16.1; 6.8; 10.1 | 20.6; 20.5; 20.1 | 3.83; 0.12; 0.59 |
| The floor | 280 | 8.13; 4.48; 3.55 | 21.1; 8.4; 7.6 | 19.5; 18.7; 17.8 | 4.50; 0.04; 0.43 |
| The floor | 330 | -; 4.93; 6.66 | -; 19.8; 22.5 | -; 16.6; 17.5 | -; 0.01; 0.46 |
| The floor | 400 | -; 10.56; 11.13 | -; 25.5; 26.9 | -; 15.2; 15.5 | -; 0.02; 0.35 |

The two releases cost the same at 100,000 a second. **At 150,000, 0.2.0 costs 12 to 17% more in every round**, and 6 to 8% more on the first machine. So look at what changes between those rates. One guess, untested, is [the sharing of storage nodes by load](syncs-by-load.md), since 150,000 messages a second are near one node's 48 MiB/s. [An earlier run](where-the-time-goes.md#on-one-machine-at-1ecf8a5c) had 0.2.0 ahead at 100,000 and 200,000, so a bisection has both ends.

The first machine's host took up to ten cores away, so the ladder was repeated above. There the highest rates were 126, 85 and none; for 0.1.0, 130, 109 and 106; and for the floor, 151, 202 and 206.

| | Thousands a second | Publish p50, ms | p99, ms | CPU a message, µs | Cores stolen |
|---|--:|---|---|---|---|
| 0.2.0 | 50 | 2.58; 3.49; 4.83 | 5.1; 9.1; 12.2 | 63.6; 65.2; 64.3 | 0.48; 1.61; 2.91 |
| 0.2.0 | 100 | 2.99; 4.01; 7.17 | 6.2; 10.3; 19.8 | 43.0; 43.6; 42.9 | 0.90; 2.10; 4.34 |
| 0.2.0 | 150 | 5.66; 6.01; - | 13.9; 14.2; - | 39.3; 39.7; - | 2.89; 2.59; - |
| 0.2.0 | 200 | 10.69; -; - | 34.8; -; - | 33.0; -; - | 4.46; -; - |
| 0.1.0 | 50 | 2.43; 2.48; 2.50 | 4.2; 4.4; 4.8 | 66.6; 67.0; 66.4 | 0.17; 0.16; 0.45 |
| 0.1.0 | 100 | 3.28; 3.57; 3.87 | 6.9; 9.3; 9.3 | 46.2; 45.6; 45.7 | 0.82; 0.97; 1.79 |
| 0.1.0 | 150 | 5.25; 5.34; 6.30 | 12.3; 12.8; 15.4 | 37.0; 36.6; 36.7 | 1.86; 2.07; 2.66 |
| 0.1.0 | 200 | 8.96; 8.51; 9.02 | 25.2; 23.3; 21.8 | 32.9; 32.6; 32.6 | 3.79; 3.33; 3.90 |
| The floor | 50 | 2.11; 1.98; 1.94 | 5.4; 5.0; 4.3 | 45.1; 46.5; 46.9 | 0.80; 0.47; 0.26 |
| The floor | 100 | 3.42; 3.76; 2.06 | 7.3; 7.2; 4.4 | 28.7; 28.5; 30.2 | 1.54; 2.28; 0.46 |
| The floor | 150 | 4.77; 4.93; 3.95 | 9.8; 20.9; 7.4 | 22.9; 23.0; 23.1 | 3.50; 3.34; 1.82 |
| The floor | 200 | 11.97; 5.21; 4.64 | 54.0; 9.9; 8.0 | 20.0; 20.4; 20.1 | 8.59; 3.95; 2.64 |
| The floor | 240 | 16.51; 6.21; 8.00 | 81.9; 13.2; 36.6 | 18.2; 19.0; 19.0 | 10.75; 4.53; 6.13 |
| The floor | 280 | -; 6.14; 11.84 | -; 10.2; 33.8 | -; 17.6; 17.8 | -; 3.40; 7.61 |

## From 48 sockets

The same with `--shape few-sockets`, on the first machine, whose host was quiet only in the third round. The highest rates were 319, 406 and 507; for 0.1.0, 416, 267 and 403; and for the floor, 738, 972 and 1,035. That is 0.42 to 0.49 of the floor, where the aim was 0.7. The generator was late in several of the floor's runs from 650,000 up, so the floor may be higher.

| | Thousands a second | Publish p50, ms | p99, ms | CPU a message, µs | Cores stolen |
|---|--:|---|---|---|---|
| 0.2.0 | 200 | 3.76; 3.02; 2.58 | 9.5; 6.5; 4.5 | 21.6; 21.6; 19.8 | 1.91; 0.32; 0.02 |
| 0.2.0 | 300 | 3.65; 4.38; 2.91 | 9.8; 10.2; 5.1 | 16.3; 16.1; 16.0 | 0.47; 0.99; 0.03 |
| 0.2.0 | 400 | 4.70; 3.84; 3.41 | 10.8; 7.8; 6.3 | 13.7; 13.9; 13.6 | 0.60; 0.27; 0.05 |
| 0.2.0 | 500 | 4.96; 9.73; 4.06 | 30.2; 294.9; 7.7 | 12.2; 13.6; 11.8 | 0.23; 0.19; 0.03 |
| 0.2.0 | 650 | -; 301.06; 12.22 | -; 3473.4; 1400.8 | -; 10.4; 10.5 | -; 0.46; 0.01 |
| 0.2.0 | 800 | -; -; 6651.90 | -; -; 10944.5 | -; -; 9.9 | -; -; 0.01 |
| 0.1.0 | 200 | 3.07; 3.06; 2.72 | 6.8; 7.2; 4.8 | 23.5; 25.5; 22.3 | 0.31; 0.10; 0.02 |
| 0.1.0 | 300 | 3.71; 3.54; 3.12 | 10.6; 11.4; 5.7 | 17.9; 18.2; 17.3 | 0.18; 0.05; 0.03 |
| 0.1.0 | 400 | 4.54; 4.54; 4.08 | 9.6; 10.9; 8.4 | 14.8; 15.3; 15.0 | 0.31; 0.19; 0.07 |
| 0.1.0 | 500 | 5.60; -; 311.30 | 12.1; -; 2375.7 | 12.7; -; 11.5 | 0.14; -; 0.07 |
| 0.1.0 | 650 | 17.92; -; 10.05 | 1343.5; -; 27.5 | 11.0; -; 10.7 | 0.18; -; 0.03 |
| The floor | 200 | 1.93; 1.80; 1.78 | 4.0; 3.1; 3.1 | 12.8; 12.9; 12.9 | 0.45; 0.09; 0.03 |
| The floor | 300 | 2.67; 1.96; 1.91 | 6.3; 4.0; 3.7 | 8.5; 9.2; 9.1 | 0.76; 0.07; 0.04 |
| The floor | 400 | 2.67; 2.11; 1.98 | 5.6; 4.3; 3.6 | 6.8; 7.2; 7.0 | 0.87; 0.15; 0.01 |
| The floor | 500 | 3.66; 2.65; 2.06 | 7.0; 5.6; 4.0 | 5.3; 5.6; 5.6 | 0.98; 0.55; 0.02 |
| The floor | 650 | 3.25; 3.23; 2.29 | 8.1; 6.4; 4.4 | 4.5; 4.6; 4.6 | 0.41; 0.30; 0.05 |
| The floor | 800 | 4.13; 2.94; 2.59 | 11.5; 5.2; 5.4 | 3.7; 3.9; 3.9 | 0.68; 0.27; 0.10 |
| The floor | 1,000 | 6.21; 4.38; 3.62 | 19.5; 10.9; 6.1 | 3.0; 3.2; 3.3 | 0.84; 0.37; 0.03 |
| The floor | 1,300 | -; 5.73; 22.91 | -; 21.6; 250.9 | -; 2.6; 2.3 | -; 0.10; 0.25 |
| The floor | 1,600 | -; -; 954.37 | -; -; 4325.4 | -; -; 2.3 | -; -; 0.07 |

## Beside Kafka and NATS

`tools/peers/others/compare --only speed --seconds 5`, on the second machine. The manual has the p99. Neither peer ran with syncs, and NATS ran once, at 290 µs a message at 25,000 a second.

| Sockets | Thousands a second | Our p50, ms | Kafka's | Our CPU, µs | Kafka's |
|--:|--:|---|---|---|---|
| 1,500 | 25 | 2.2; 2.2; 2.0 | 3.1; 2.5; 2.7 | 103; 110; 90 | 265; 262; 267 |
| 1,500 | 100 | 2.4; 2.7; 2.5 | 12.6; 9.4; 10.4 | 39; 45; 39 | 69; 70; 71 |
| 1,500 | 200 | 3.5; 3.9; 3.2 | 21.9; 19.1; 20.4 | 30; 31; 28 | 35; 35; 35 |
| 48 | 400 | 3.4; 3.6; 3.2 | 6.0; 5.0; 5.2 | 14; 14; 13 | 14; 15; 14 |

## Streams and backlogs

`tools/peers/streams/compare`, on the second machine. The manual has Kafka's figures. Time ran out before a third round of one topic, before Kafka's backlogs, and before more rounds of 0.1.0's backlogs.

| | 0.2.0 | 0.1.0 | Aim |
|---|---|---|---|
| 100 partitions, MB/s | 478; 430; 383 | 321; 316; 327 | |
| ...over Kafka with syncs | 2.11; 1.90; 1.54 | | 2 |
| ...over Kafka without | 1.16; 0.60; 0.41 | | 1 |
| ...bytes written for each | 3.15; 3.18; 3.18 | 6.09; 6.08; 6.09 | 3.3 |
| ...CPU seconds for each GB | 8.2; 7.9; 7.8 | 10.8; 12.2; 10.8 | 6 |
| ...p99 at half, ms | 1,607; 3,048; 3.9 | 900; 178; 1,239 | 5 |
| One topic in an overload: acknowledged, MB/s | 275; 255 | 314; 279 | |
| ...delivered | 228; 78 | 31; 25 | All of it, and 0.9 of Kafka's |
| A cold backlog of 100 partitions, MB/s | 1,182; 1,194; 976 | 1,105 | |
| ...beside publishes | 764; 771; 854 | 221 | 1,200 |
| ...their p99, ms | 6.6; 5.6; 6.4 | 8.0 | 10 |
| A cold backlog of one topic, MB/s | 753; 846; 696 | 303 | |
| ...beside publishes | 523; 470; 185 | 104 | 500 |
| ...their p99, ms | 5.4; 6.2; 152 | 4.3 | 10 |
| 300,000 single messages drain, s | 0.92; 0.91; 1.01 | 3.2 | 2 |
| ...beside 20 publishes a second | 1.20; 1.08; 1.01 | 6.1 | 2 |

**One topic's consumer did not keep up**, although it had in [the runs of that change](deliveries-first.md). Neither that nor the 152 ms was traced. Every system's p99 at half of its rate was a second or so in most runs, so that figure may show the disk's recovery from the overload just before it.

## Other shapes

At 1,000 messages a second on the first machine, the nodes took 1.05, 1.11 and 1.05 cores, beside 0.1.0's 1.09, 1.15 and 1.14. The aim was 0.3.

The auditor's `steady` ran once, and cost 88 µs a message, at a p99 of 3.3 ms. The aim was 45 µs, and nothing was done for that shape alone.

A subscription on 3,750 topics came back after 20 s of 50,000 messages a second, on the first machine while it was quiet:

    ledgerline bench --rate 50000 --topics 3750 --producer-sockets 1500 --subscription routing:key-shared \
        --subscription alerting:shared --subscription billing:failover:receipts:start=20

| | `d1d63981` | 0.1.0 | `5ff6bd28`, on an overloaded machine |
|---|---|---|---|
| Its backlog took, s | 1.9; 1.5; 1.8 | 6.7; 9.1; 6.8 | 4.6; 8.5; 6.0 |
| The worst second's publish p99, ms | 111; 81; 102 | 21; 8; 7 | 70; 253; 126 |

That step back [was mended](tail-cache.md) in `dfa81b72`, at the price of the speed. The last column has the mend, but cannot judge it, since the p99 reached 46 to 89 ms before the subscription returned. So the release has no figure for this shape.
