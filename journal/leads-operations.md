# Leads about storage nodes, etcd and the operator's tools

| Lead | Result |
|---|---|
| `cluster verify` counts only the first part of split contents | Real, in a unit test: it could say that etcd can be rebuilt. It now counts the rarest part (`contents_in_parts_have_as_many_copies_as_their_rarest_part`). |
| `free_bytes` ignores racks | Mended earlier, by reading: `one_large_disk_makes_no_room_by_itself` has racks. It still averages the racks beside the roomiest. |
| A returning skipped node restores `mqttLevels` | [Real, and mended](bugs/skipped-nodes-changes-were-overwritten.md). |
| A cluster was once taken for a copy after `import-shards` | By reading, a broker could see the shard's history as lost, and then the shard as running, with the import between the two reads. One read now decides. The race was not reproduced, and has no test. |
| A topic once vanished around an interrupted deletion | A reading of the deletion's steps found no cause. |
| A monitor's lookups move an idle broker that cannot reach itself | That broker sees what one behind a firewall sees when its only client backs off: rare lookups, no arrival, and no answer from its own address. A rule that spares the first stalls that client for good. It stays open. |
| Storage nodes could vouch for a floor of numbers, after etcd is resumed from memory | Not built. Seats refuse a generation that they know to be overtaken. A number comes twice only if no node that is asked saw the lost one, and [to ask all](bugs/ids-fell.md) lets two absent nodes stop every takeover. |
| A restore goes unnoticed after the last rack went on alone | With that rack absent, etcd and every running disk are byte for byte those of a cluster that has merely lost the rack. To wait there would break promise 8. |
