//! A report as people read it: a line for each second, and a summary.

use std::fmt::{self, Display, Formatter};

use super::Report;
use super::figures::{Figures, Percentiles};
use crate::measure::{Second, Stall};

pub fn progress(index: usize, second: &Second) -> String {
    let (publish, delivery) = (&second.tally.publish, &second.tally.delivery);
    let mut line = format!(
        "{:>4} s {:>9} in/s {:>9} out/s   publish p50 {:>7.2} p99 {:>7.2}   delivery p99 {:>7.2} ms   pending {}",
        index + 1,
        Count(publish.count()),
        Count(delivery.count()),
        publish.percentile_ms(50.0),
        publish.percentile_ms(99.0),
        delivery.percentile_ms(99.0),
        Count(second.pending),
    );
    if second.catch_up_bytes > 0 {
        line += &format!("   catching up at {:.1} MB/s", second.catch_up_bytes as f64 / 1e6);
    }
    if second.violations > 0 {
        line += &format!("   BROKEN PROMISES {}", Count(second.violations));
    }
    line
}

pub struct Summary<'a> {
    pub report: &'a Report,
    pub overall: &'a Figures,
    pub by_step: &'a [Figures],
}

impl Display for Summary<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.workload(out)?;
        self.latencies(out)?;
        self.events(out)?;
        self.costs(out)?;
        if self.by_step.len() > 1 {
            self.steps(out)?;
        }
        self.verdict(out)
    }
}

impl Summary<'_> {
    fn workload(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let (counts, overall) = (&self.report.counts, self.overall);
        let [topics, producers, consumers, sockets] =
            [counts.topics, counts.producers, counts.consumers, counts.sockets].map(Count);
        writeln!(
            out,
            "\nWorkload     {topics} topics, {producers} producers, {consumers} consumers, {sockets} sockets; set up in {:.1} s",
            self.report.setup_seconds
        )?;
        let [offered, acknowledged] =
            [overall.offered_per_second, overall.acknowledged_per_second].map(|rate| Count(rate as u64));
        writeln!(
            out,
            "Rate         {offered} messages/s offered, {acknowledged} acknowledged, for {} s",
            overall.until - overall.from
        )
    }

    fn latencies(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Figures { publish, delivery, ack, send_lag, .. } = self.overall;
        writeln!(out, "Latency, ms  {:<12}{:>10}{:>10}{:>10}{:>10}", "", "p50", "p99", "p99.9", "max")?;
        for (name, row) in
            [("publish", publish), ("delivery", delivery), ("ack receipt", ack), ("send lag", send_lag)]
        {
            if let Percentiles { count: 1.., p50_ms, p99_ms, p999_ms, max_ms } = row {
                writeln!(
                    out,
                    "{:13}{name:<12}{p50_ms:>10.2}{p99_ms:>10.2}{p999_ms:>10.2}{max_ms:>10.2}",
                    ""
                )?;
            }
        }
        Ok(())
    }

    fn events(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let report = self.report;
        for (name, Stall { seconds, from, topic }) in
            [("publish", &report.publish_stall), ("delivery", &report.delivery_stall)]
        {
            if !topic.is_empty() {
                writeln!(out, "Worst stall  {name} {seconds:.3} s, from second {from:.1}, on {topic}")?;
            }
        }
        for (name, catch_up) in &report.catch_ups {
            let (megabytes, seconds) = (catch_up.payload_bytes as f64 / 1e6, catch_up.seconds);
            writeln!(
                out,
                "Catch-up     {name} read {megabytes:.1} MB in {seconds:.1} s, {:.1} MB/s; publish p99 meanwhile {:.2} ms",
                megabytes / seconds,
                report.publish_p99_ms(catch_up.span())
            )?;
        }
        let counts = &report.counts;
        if counts.shed > 0 {
            writeln!(out, "Shed         {} messages were never sent", Count(counts.shed))?;
        }
        if counts.detachments > 0 {
            let [detachments, resent, redelivered] =
                [counts.detachments, counts.resent, counts.redelivered].map(Count);
            writeln!(
                out,
                "Recovery     {detachments} detachments; {resent} messages resent, {redelivered} redelivered"
            )?;
            let (busy, all) = (report.slowest_busy_return.seconds, report.slowest_return.seconds);
            writeln!(
                out,
                "{:13}clients of busy topics and feeds were back in {busy:.3} s, and all in {all:.3} s",
                ""
            )?;
        }
        Ok(())
    }

    fn costs(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let mut heading = "Servers";
        for (role, cost) in &self.overall.servers {
            writeln!(
                out,
                "{:13}{role:<8}{:>7.2} cores {:>8.1} µs/message {:>8} MB at most",
                std::mem::take(&mut heading),
                cost.cores,
                cost.cpu_us_per_message,
                Count(cost.peak_rss_bytes / 1_000_000)
            )?;
        }
        let Figures { own_cores, busiest_thread, generator_limited, .. } = self.overall;
        let warning =
            if *generator_limited { ". It was busy or late, so latencies are overstated" } else { "" };
        let (threads, percent) = (self.report.counts.threads, busiest_thread * 100.0);
        writeln!(
            out,
            "Generator    {own_cores:.2} cores on {threads} threads, the busiest at {percent:.0}%{warning}"
        )
    }

    fn steps(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "Steps          seconds  offered/s    acked/s    p50 ms    p99 ms  p99.9 ms  delivery p99  µs/message  gate"
        )?;
        for step in self.by_step {
            writeln!(
                out,
                "{:>22}{:>11}{:>11}{:>10.2}{:>10.2}{:>10.2}{:>14.2}{:>12}  {}{}",
                format!("{}..{}", step.from, step.until),
                Count(step.offered_per_second as u64),
                Count(step.acknowledged_per_second as u64),
                step.publish.p50_ms,
                step.publish.p99_ms,
                step.publish.p999_ms,
                step.delivery.p99_ms,
                step.servers
                    .get("total")
                    .map_or("-".to_owned(), |cost| format!("{:.1}", cost.cpu_us_per_message)),
                gate(step),
                if step.generator_limited { " (generator busy or late)" } else { "" },
            )?;
        }
        Ok(())
    }

    fn verdict(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let report = self.report;
        writeln!(
            out,
            "Gate         {} (publish p99 10 ms, p99.9 50 ms, delivery p99 25 ms)",
            gate(self.overall)
        )?;
        let [acknowledged, delivered, read_back] =
            [report.counts.acknowledged, report.counts.delivered, report.counts.read_back].map(Count);
        writeln!(
            out,
            "Checked      {acknowledged} messages acknowledged, {delivered} delivered, {read_back} read back"
        )?;
        for (kind, found) in &report.violations.0 {
            writeln!(out, "BROKEN       {kind:?}: {}", Count(found.count))?;
            found.examples.iter().try_for_each(|example| writeln!(out, "{:15}{example}", ""))?;
        }
        if let Some(why) = &report.gave_up {
            writeln!(out, "GAVE UP      {why}")?;
        }
        match report.verify() {
            Ok(()) if delivered.0 + read_back.0 == 0 => {
                writeln!(out, "Verified     receipts only: nothing was read")
            }
            Ok(()) => writeln!(out, "Verified     none lost, duplicated, out of order or damaged"),
            Err(_) => Ok(()),
        }
    }
}

fn gate(figures: &Figures) -> &'static str {
    if figures.gate_held { "held" } else { "missed" }
}

/// Shown with commas between thousands.
struct Count(u64);

impl Display for Count {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            0..1000 => out.pad(&self.0.to_string()),
            number => out.pad(&format!("{},{:03}", Self(number / 1000), number % 1000)),
        }
    }
}
