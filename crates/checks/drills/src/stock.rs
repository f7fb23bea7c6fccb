//! The stock clients for Java, Go and Python, with default settings. `tests/cases/build` makes their programs.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};

use crate::score::Figure;
use crate::stage::Stage;

/// Enough for every broker to have some. Each gets five messages a second, so a stall seems up to 0.2 s longer than it is.
const TOPICS: &str = "48";
const CLIENTS: [(&str, &[&str]); 3] = [
    (
        "Java's worst stall, s",
        &["java", "-XX:-UsePerfData", "-cp", "target/cases/jars/*:target/cases/classes", "Traffic"],
    ),
    ("Go's worst stall, s", &["target/cases/go-common"]),
    ("Python's worst stall, s", &["target/tools/python/bin/python", "tests/cases/common/traffic.py"]),
];

pub struct StockClients(Vec<(Child, BufReader<ChildStdout>)>);

impl StockClients {
    pub fn start(stage: &Stage<'_>, url: &str) -> Result<Self> {
        let (mut clients, log) = (Self(Vec::new()), File::create(stage.dir.join("stock-clients.log"))?);
        for (_, words) in CLIENTS {
            let mut command = Command::new(words[0]);
            command.args(&words[1..]).args([url, TOPICS]);
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log.try_clone()?);
            let mut child = command.spawn().with_context(|| format!("cannot run {}", words[0]))?;
            let answers = BufReader::new(child.stdout.take().expect("it is piped"));
            clients.0.push((child, answers));
        }
        Ok(clients)
    }

    /// Each client's longest wait for a receipt or a delivery since the last call, and all the sends that have failed.
    pub fn stalls(&mut self, limit_seconds: f64) -> Result<Vec<Figure>> {
        let (mut figures, mut failed) = (Vec::new(), 0.0);
        for ((child, answers), (name, _)) in self.0.iter_mut().zip(CLIENTS) {
            writeln!(child.stdin.as_mut().expect("it is piped"))?;
            let answer = answers.lines().map_while(Result::ok).find(|line| line.starts_with("answer "));
            let answer = answer.context("a client has ended; stock-clients.log says why")?;
            let numbers: Vec<f64> = answer.split(' ').skip(1).map(str::parse).collect::<Result<_, _>>()?;
            figures.push(Figure::at_most(name, numbers[0] / 1000.0, limit_seconds));
            failed += numbers[2];
        }
        figures.push(Figure::at_most("their failed sends", failed, 0.0));
        Ok(figures)
    }
}

impl Drop for StockClients {
    fn drop(&mut self) {
        for (child, _) in &mut self.0 {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
