//! A real Chromium, driven through its DevTools protocol. It ends when its pipe does.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use super::toolchain::CHROMIUM;
use super::{Cluster, PATIENCE, eventually};

pub struct Browser {
    process: Child,
    messages: mpsc::Receiver<Value>,
    session: Option<Value>,
    calls: u64,
    /// Exceptions that no script caught, and whatever the content security policy blocked.
    errors: Vec<String>,
    _profile: tempfile::TempDir,
}

impl Browser {
    pub fn new(cluster: &Cluster) -> Self {
        let profile = tempfile::tempdir().unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", r#"exec "$@" --remote-debugging-pipe 3<&0 4>&1 </dev/null >&2"#, "sh"]);
        command.args(CHROMIUM.iter()).arg(format!("--user-data-dir={}", profile.path().display()));
        // So that a test can have sites of its own.
        command.arg("--host-resolver-rules=MAP *.example 127.0.0.1");
        command.stderr(File::create(cluster.dir.join("browser.log")).unwrap());
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (sender, messages) = mpsc::channel();
        let frames = BufReader::new(process.stdout.take().unwrap()).split(0).map_while(Result::ok);
        let mut parsed = frames.map(|frame| serde_json::from_slice(&frame).unwrap());
        std::thread::spawn(move || parsed.try_for_each(|message| sender.send(message)));

        let mut browser =
            Self { process, messages, session: None, calls: 0, errors: Vec::new(), _profile: profile };
        let tab = browser.call("Target.createTarget", json!({ "url": "about:blank" }))["targetId"].take();
        let mut attached = browser.call("Target.attachToTarget", json!({ "targetId": tab, "flatten": true }));
        browser.session = Some(attached["sessionId"].take());
        browser.call("Runtime.enable", json!({}));
        browser.call("Log.enable", json!({}));
        browser.call("Security.setIgnoreCertificateErrors", json!({ "ignore": true }));
        browser
    }

    pub fn open(&mut self, url: &str) {
        self.call("Page.navigate", json!({ "url": url }));
    }

    /// Waits until some element that matches shows all the `words`, and returns all that it shows.
    #[track_caller]
    pub fn sees(&mut self, selector: &str, words: &[&str]) -> String {
        let script = format!(
            "[...document.querySelectorAll({selector:?})].map((element) => element.innerText)
                .find((text) => {words:?}.every((word) => text.includes(word)))"
        );
        let mut seen = Value::Null;
        eventually(&format!("{selector} shows {words:?}"), || {
            seen = self.run(&script);
            seen.is_string()
        });
        seen.as_str().unwrap().to_owned()
    }

    /// Waits for the element, and clicks it.
    #[track_caller]
    pub fn click(&mut self, selector: &str) {
        let script = format!("((found) => (found?.click(), !!found))(document.querySelector({selector:?}))");
        eventually(&format!("{selector} appears"), || self.run(&script) == true);
    }

    /// Replaces a field's text, and presses Enter.
    pub fn enter(&mut self, selector: &str, text: &str) {
        self.run(&format!(
            "((field) => (field.focus(), field.select()))(document.querySelector({selector:?}))"
        ));
        self.call("Input.insertText", json!({ "text": text }));
        self.call("Input.dispatchKeyEvent", json!({ "type": "keyDown", "key": "Enter" }));
    }

    /// Saves the whole page as a picture, if `PICTURES` names a folder.
    pub fn picture(&mut self, name: &str) {
        let Some(folder) = std::env::var_os("PICTURES") else { return };
        let mut show = |height: Value| {
            let size = json!({ "width": 1440, "height": height, "deviceScaleFactor": 1, "mobile": false });
            self.call("Emulation.setDeviceMetricsOverride", size);
            self.run("Math.ceil(document.body.getBoundingClientRect().height)")
        };
        let height = show(900.into());
        show(height);
        let picture = self.call("Page.captureScreenshot", json!({}))["data"].take();
        let bytes = BASE64_STANDARD.decode(picture.as_str().unwrap()).unwrap();
        std::fs::write(std::path::Path::new(&folder).join(format!("{name}.png")), bytes).unwrap();
    }

    /// Waits until the page at `url` has loaded, and returns what the script's promise gives there.
    pub fn run_at(&mut self, url: &str, script: &str) -> Value {
        self.open(url);
        eventually(&format!("{url} has loaded"), || self.run("location.href") == url);
        let request = json!({ "expression": script, "returnByValue": true, "awaitPromise": true });
        let mut outcome = self.call("Runtime.evaluate", request);
        assert!(outcome["exceptionDetails"].is_null(), "{outcome}");
        // Such a script may try what the browser forbids.
        self.errors.clear();
        outcome["result"]["value"].take()
    }

    pub fn run(&mut self, script: &str) -> Value {
        let request = json!({ "expression": script, "returnByValue": true });
        let value = self.call("Runtime.evaluate", request)["result"]["value"].take();
        assert!(self.errors.is_empty() || std::thread::panicking(), "the page failed: {:#?}", self.errors);
        value
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut request = json!({ "id": self.calls, "method": method, "params": params });
        self.session.iter().for_each(|session| request["sessionId"] = session.clone());
        // If the browser has gone, the wait below says so.
        let _ = write!(self.process.stdin.as_ref().unwrap(), "{request}\0");
        while let Ok(mut message) = self.messages.recv_timeout(PATIENCE) {
            if message["id"] == self.calls {
                return message["result"].take();
            }
            if message["method"] == "Runtime.exceptionThrown"
                || message["params"]["entry"]["source"] == "security"
            {
                self.errors.push(message["params"].to_string());
            }
        }
        assert!(std::thread::panicking(), "the browser did not answer {method}; see browser.log");
        Value::Null
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("──── the page\n{}", self.run("document.body.innerText").as_str().unwrap_or_default());
        }
        // This closes the pipe first.
        let _ = self.process.wait();
    }
}
