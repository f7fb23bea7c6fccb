//! Whether the machine has a firewall that forwarding would pass, or be stopped by.
//!
//! A forwarded packet never meets the rules for input, and later rules see the broker's port in place of the gateway's. So
//! forwarding would open what such rules have shut. Rules for forwarded packets may drop them all, while the gateway's own
//! checks pass.

use super::tool::run;

/// The tables of the older iptables, which `nft` does not list.
const LEGACY_TABLES: &str = "/proc/net/ip_tables_names";
/// Only root may read those. This is loaded with the first rule of theirs that filters.
const LEGACY_MODULE: &str = "/sys/module/iptable_filter";
/// The priority at which addresses are translated.
const DSTNAT: i32 = -100;

pub async fn exists() -> Result<bool, String> {
    let has_legacy = match std::fs::read_to_string(LEGACY_TABLES) {
        Ok(tables) => tables.lines().any(|table| table != "raw" && table != "nat"),
        Err(_) => std::path::Path::new(LEGACY_MODULE).exists(),
    };
    Ok(has_legacy || is_among(&run("nft", &["--numeric-priority", "list", "chains"], "").await?))
}

fn is_among(chains: &str) -> bool {
    let mut sees_ipv4 = true;
    chains.lines().any(|line| {
        match *Vec::from_iter(line.split([' ', '\t', ';']).filter(|it| !it.is_empty())) {
            ["table", family, ..] => {
                sees_ipv4 = family == "ip" || family == "inet";
                false
            }
            ["type", "filter", "hook", "input" | "forward", ..] => sees_ipv4,
            ["type", "filter", "hook", "prerouting", "priority", priority, ..] => {
                sees_ipv4 && !priority.parse().is_ok_and(|it: i32| it < DSTNAT)
            }
            _ => false,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_counts_unless_it_sees_packets_before_they_are_translated() {
        for (family, chain, counts) in [
            ("inet", "filter hook input priority 0", true),
            ("ip", "filter hook forward priority 0", true),
            ("ip", "filter hook prerouting priority 0", true),
            ("ip", "filter hook prerouting priority -300", false),
            ("ip", "filter hook output priority 0", false),
            ("ip", "nat hook prerouting priority -100", false),
            ("ip6", "filter hook input priority 0", false),
        ] {
            let listed =
                format!("table {family} t {{\n\tchain c {{\n\t\ttype {chain}; policy accept;\n\t}}\n}}\n");
            assert_eq!(is_among(&listed), counts, "{listed}");
        }
    }
}
