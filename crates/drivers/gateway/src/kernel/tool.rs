//! Running `nft` and `conntrack`.

use std::process::{Output, Stdio};

use tokio::io::AsyncWriteExt;
use tokio::process::Command;

/// What the tool has printed, or why it has failed.
pub async fn run(tool: &str, arguments: &[&str], input: &str) -> Result<String, String> {
    let Output { status, stdout, stderr } =
        output(tool, arguments, input).await.map_err(|error| format!("cannot run {tool}: {error}"))?;
    let complaint = String::from_utf8_lossy(&stderr);
    // To conntrack it is a failure that there was nothing to delete.
    if status.success() || complaint.contains(" 0 flow entries have been deleted") {
        Ok(String::from_utf8_lossy(&stdout).into_owned())
    } else {
        Err(format!("{tool} has failed: {:.500}", complaint.trim()))
    }
}

async fn output(tool: &str, arguments: &[&str], input: &str) -> std::io::Result<Output> {
    // The tools are not on an ordinary user's path.
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or("/usr/bin".into()));
    let mut command = Command::new(tool);
    command.args(arguments).env("PATH", path).env("LC_ALL", "C").kill_on_drop(true);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    // A tool that has ended early says why on its standard error.
    child.stdin.take().expect("it is piped").write_all(input.as_bytes()).await.ok();
    child.wait_with_output().await
}
