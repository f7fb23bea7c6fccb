//! How to run each client's program. Each is fetched and built once, by the first test that needs it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use super::succeed;

/// A command line, up to the service URL.
pub type Program = LazyLock<Vec<String>>;

pub static JAVA: Program = LazyLock::new(|| {
    let (source, build) = prepare("java");
    let pom = fs::read(source.join("pom.xml")).unwrap();
    if !fs::read(build.join("pom.xml")).is_ok_and(|fetched| fetched == pom) {
        let _ = fs::remove_dir_all(&build);
        let mut maven = Command::new("mvn");
        maven.current_dir(&source).args(["--batch-mode", "--quiet", "dependency:copy-dependencies"]);
        succeed(maven.arg(format!("-DoutputDirectory={}", build.display())));
        fs::write(build.join("pom.xml"), pom).unwrap();
    }
    let class_path = format!("{0}:{0}/*", build.display());
    let files = fs::read_dir(source.join("src")).unwrap().map(|file| file.unwrap().path());
    succeed(Command::new("javac").args(["-proc:none", "-cp", &class_path, "-d"]).arg(&build).args(files));
    // A small, quick-starting JVM: many run at once. It keeps no file of counters in /tmp, since a JVM in
    // another process namespace may hold that name, and the warning would be taken for an answer.
    let java = "java -Xmx1g -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData \
                -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -Dorg.slf4j.simpleLogger.showDateTime=true -cp";
    java.split(' ').chain([class_path.as_str(), "Main"]).map(String::from).collect()
});

pub static PYTHON: Program = LazyLock::new(|| {
    let (source, _) = prepare("python");
    [tools().join("python/bin/python"), source.join("main.py")].map(text).into()
});

pub static GO: Program = LazyLock::new(|| {
    let (source, build) = prepare("go");
    succeed(tool("go/bin/go").current_dir(source).env("CGO_ENABLED", "0").args(["build", "-o"]).arg(&build));
    vec![text(build)]
});

pub static RUST: Program = LazyLock::new(|| {
    let (source, build) = prepare("rust");
    let mut cargo = Command::new(env!("CARGO"));
    succeed(cargo.current_dir(source).args(["build", "--locked", "--target-dir"]).arg(&build));
    vec![text(build.join("debug/pulsar-rs-client"))]
});

pub static STRACE: Program = LazyLock::new(|| {
    prepare("strace");
    vec!["strace".into()]
});

pub fn promtool() -> Command {
    prepare("promtool");
    tool("promtool")
}

pub fn prometheus() -> Command {
    prepare("prometheus");
    tool("prometheus")
}

/// The copy in `target/tools` if one had to be fetched, and else the one on the path.
fn tool(path: &str) -> Command {
    let fetched = tools().join(path);
    Command::new(if fetched.exists() { fetched.as_os_str() } else { fetched.file_name().unwrap() })
}

pub static CHROMIUM: Program = LazyLock::new(|| {
    prepare("chromium");
    // Root can have no sandbox, and nothing but loopback is to be reached.
    let flags = "chromium --headless --no-sandbox --disable-gpu --disable-dev-shm-usage --no-proxy-server \
                 --disable-background-networking --disable-component-update --no-first-run";
    flags.split(' ').map(String::from).collect()
});

/// Makes sure that the language is installed. Returns where its source is, and where to build.
fn prepare(language: &str) -> (PathBuf, PathBuf) {
    succeed(Command::new(tests().join("../scripts/provide")).arg(language));
    (tests().join(language), Path::new(env!("CARGO_TARGET_TMPDIR")).join(language))
}

fn tests() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR"))
}

fn tools() -> PathBuf {
    tests().join("../target/tools")
}

fn text(path: PathBuf) -> String {
    path.display().to_string()
}
