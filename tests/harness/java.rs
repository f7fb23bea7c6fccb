//! The official Java client, in a process of its own. `java/src/Main.java` is the other end.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};

use super::{Cluster, PATIENCE, succeed};

/// Fetches the client and compiles the scenarios, once for all tests.
static CLASS_PATH: LazyLock<String> = LazyLock::new(|| {
    let project = Path::new(env!("CARGO_MANIFEST_DIR")).join("java");
    let build = Path::new(env!("CARGO_TARGET_TMPDIR")).join("java");
    let pom = fs::read(project.join("pom.xml")).unwrap();
    if !fs::read(build.join("pom.xml")).is_ok_and(|fetched| fetched == pom) {
        let _ = fs::remove_dir_all(&build);
        let mut maven = Command::new("mvn");
        maven.current_dir(&project).args(["--batch-mode", "--quiet", "dependency:copy-dependencies"]);
        succeed(maven.arg(format!("-DoutputDirectory={}", build.display())));
        fs::write(build.join("pom.xml"), pom).unwrap();
    }
    let class_path = format!("{0}:{0}/*", build.display());
    let sources = fs::read_dir(project.join("src")).unwrap().map(|source| source.unwrap().path());
    succeed(Command::new("javac").args(["-proc:none", "-cp", &class_path, "-d"]).arg(&build).args(sources));
    class_path
});

/// A small, quick-starting JVM: many run at once.
const JVM_OPTIONS: [&str; 6] = [
    "-Xmx1g",
    "-XX:+UseSerialGC",
    "-XX:TieredStopAtLevel=1",
    "-XX:ActiveProcessorCount=2",
    "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
    "-Dorg.slf4j.simpleLogger.showDateTime=true",
];

pub struct Java {
    process: Child,
    replies: mpsc::Receiver<String>,
}

impl Java {
    /// Makes an object of one of the classes in `java/src`, with a client of `cluster`.
    pub fn new(cluster: &Cluster, class: &str) -> Self {
        let log = File::options().create(true).append(true).open(cluster.dir.join("java.log")).unwrap();
        let mut java = Command::new("java");
        java.current_dir(&cluster.dir);
        java.args(JVM_OPTIONS).args(["-cp", &CLASS_PATH, "Main", &cluster.manifest.service_url, class]);
        let mut process = java.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let (sender, replies) = mpsc::channel();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        std::thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Self { process, replies }
    }

    /// Calls a method, which must succeed, and returns its result.
    #[track_caller]
    pub fn call(&mut self, method: &str) -> String {
        self.try_call(method).unwrap_or_else(|failure| panic!("{failure}"))
    }

    /// Calls each of the class's methods, and reports all that fail.
    #[track_caller]
    pub fn call_all(&mut self) {
        let methods = self.call("?");
        let failures: Vec<_> = methods.split(' ').filter_map(|method| self.try_call(method).err()).collect();
        assert!(failures.is_empty(), "{}", failures.join("\n"));
    }

    #[track_caller]
    fn try_call(&mut self, method: &str) -> Result<String, String> {
        writeln!(self.process.stdin.as_ref().unwrap(), "{method}").unwrap();
        let Ok(reply) = self.replies.recv_timeout(PATIENCE) else { panic!("{method} never returned") };
        reply.strip_prefix("ok ").map(str::to_owned).ok_or_else(|| format!("{method} {reply}"))
    }
}

impl Drop for Java {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
