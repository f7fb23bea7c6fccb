"""How each client's suite is fetched, and the commands that run its tests.

A suite's function returns its jobs. A job is one process, which gets a standalone of its own.
"""
import json
import os
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCES = Path(os.environ.get("SUITES_DIR") or ROOT / "target/client-suites").resolve()


@dataclass
class Job:
    name: str
    command: list
    directory: Path
    # What the output holds if the test has passed. The exit status will not do: it is 0 for a test that skips
    # itself, and Python's client sometimes aborts while the interpreter shuts down.
    success: str = ""
    # Standalone's options, where the suite's own configuration for Pulsar differs from our defaults.
    options: tuple = ()

    def results(self, output):
        return {self.name: bool(re.search(self.success, output, re.M))}


class JestFile(Job):
    """Jest cannot list tests without running them, so a job is a whole file."""

    def results(self, output):
        if (start := output.find('{"numFailedTestSuites"')) >= 0:
            report, _ = json.JSONDecoder().raw_decode(output, start)
            if tests := report["testResults"][0]["assertionResults"]:
                return {f"{self.name}: {test['fullName']}": test["status"] == "passed" for test in tests}
        return {self.name: False}


class RustProgram(Job):
    """One test relies on others having run in its process, so a job is the whole suite."""

    def results(self, output):
        verdicts = re.findall(r"^test (\S+).* \.\.\. (\w+)", output, re.M)
        has_ended = verdicts and "\ntest result: " in output
        return {name: verdict == "ok" for name, verdict in verdicts} if has_ended else {self.name: False}


def configured(message_bytes=5 << 20):
    return "--advertise=localhost", f"--set=broker:message_bytes_max={message_bytes}"


def call(*command, cwd=SOURCES, **env):
    return subprocess.run(command, cwd=cwd, env=os.environ | env, check=True, stdout=subprocess.PIPE, text=True).stdout


def source(name, fetch):
    """Returns a folder of SOURCES. If it is not there, `fetch` fills an empty one, which then takes its name."""
    folder, partial = SOURCES / name, SOURCES / f"{name}.partial"
    if not folder.exists():
        print(f"Fetching {name} into {folder}", file=sys.stderr)
        shutil.rmtree(partial, ignore_errors=True)
        partial.mkdir()
        fetch(partial)
        partial.rename(folder)
    return folder


def clone(repository, tag):
    return lambda to: call("git", "clone", "-q", "--depth=1", "-b", tag, f"https://github.com/apache/{repository}", to)


def go():
    fetched = ROOT / "target/tools/go/bin/go"
    tool = fetched if fetched.exists() else "go"

    def fetch(to):
        module = json.loads(call(tool, "mod", "download", "-json", "github.com/apache/pulsar-client-go@v0.21.0", cwd=to))
        call("cp", "-r", "--no-preserve=mode", module["Dir"] + "/.", to)

    package = source("go", fetch) / "pulsar"
    program = package / "pulsar.test"
    # The tests of transactions call a TLS port with a client's certificate. They are given the plain HTTP port instead.
    transactions = package / "transaction_test.go"
    plain = re.sub(r".*(TLSTrustCertsFilePath|NewAuthenticationTLS).*\n", "", transactions.read_text())
    transactions.write_text(plain.replace("webServiceURLTLS", "webServiceURL"))
    call(tool, "test", "-c", "-buildvcs=false", "-o", program, cwd=package)
    names = call(program, "-test.list=^Test", cwd=package).split()
    return [Job(name, [program, "-test.v", f"-test.run=^{name}$"], package, f"^--- PASS: {name} ", configured(1 << 20)) for name in names]


LIST_UNITTESTS = """
import sys, unittest
def walk(suite):
    for test in suite:
        walk(test) if isinstance(test, unittest.TestSuite) else print("test", test.id())
walk(unittest.defaultTestLoader.loadTestsFromNames(sys.argv[1:]))
"""


def python():
    def install(to):
        call(sys.executable, "-m", "venv", to)
        call(to / "bin/python", "-m", "pip", "install", "-q", "pulsar-client[avro,protobuf]==3.13.0", "requests")

    tests = source("python", clone("pulsar-client-python", "v3.13.0")) / "tests"
    program = source("python-client", install) / "bin/python"
    # The OAuth tests are a suite of their own, with a server of their own.
    modules = [file.stem for file in sorted(tests.glob("*_test.py")) if file.stem != "oauth2_test"]
    names = re.findall(r"^test (\S+)$", call(program, "-c", LIST_UNITTESTS, *modules, cwd=tests), re.M)
    return [Job(name, [program, "-m", "unittest", name], tests, "^OK$", configured(1_024_000)) for name in names]


def rust():
    def fetch(to):
        (to / "Cargo.toml").write_text(
            '[workspace]\n[package]\nname = "fetch"\n[lib]\npath = "none.rs"\n[dependencies]\npulsar = "=6.9.1"\n'
        )
        packages = json.loads(call("cargo", "metadata", "-q", "--format-version=1", cwd=to))["packages"]
        manifest = next(Path(package["manifest_path"]) for package in packages if package["name"] == "pulsar")
        shutil.copytree(manifest.parent, to, dirs_exist_ok=True, ignore=shutil.ignore_patterns("rust-toolchain.toml"))
        # Otherwise Cargo takes it for a stray member of our workspace.
        (to / "Cargo.toml").write_text(manifest.read_text() + "\n[workspace]\n")

    crate = source("rust", fetch)
    build = "cargo test -q --lib --no-run --features=admin-api --message-format=json-render-diagnostics --target-dir=target"
    built = call(*build.split(), cwd=crate, PROTOC=str(ROOT / "tools/protoc/run"), CARGO_PROFILE_DEV_DEBUG="0")
    program = re.findall(r'"executable":"([^"]+)"', built)[-1]
    return [RustProgram("all", [program, "--test-threads=4"], crate)]


def cpp():
    """No registry has this suite, and it needs many system libraries. So it is built by its own instructions."""
    program = Path(os.environ.get("CPP_TESTS") or SOURCES / "cpp/build/tests/pulsar-tests").resolve()
    if not program.exists():
        print("For the C++ suite, set CPP_TESTS to the program pulsar-tests of pulsar-client-cpp 4.2.0.")
        return []
    names = []
    for indent, name in re.findall(r"^(  )?(\S+)(?:  #.*)?$", call(program, "--gtest_list_tests"), re.M):
        if indent:
            names.append(group + name)
        else:
            group = name
    return [Job(name, [program, f"--gtest_filter={name}"], program.parent, r"^\[  PASSED  \] 1 ", configured(1_024_000)) for name in names]


def node():
    def unpack(to):
        archive = call("npm", "pack", "--silent", "pulsar-client@1.18.0", cwd=to).strip()
        call("tar", "xzf", archive, "--strip-components=1", cwd=to)

    # The package has the client, and only the repository has the tests.
    client = source("node-client", unpack)
    if not (client / "lib/binding/pulsar.node").exists():
        call("npm", "install", cwd=client)
    shutil.copytree(source("node", clone("pulsar-client-node", "v1.18.0")) / "tests", client / "tests", dirs_exist_ok=True)
    jest = ["node_modules/.bin/jest", "--json", "--forceExit", "--runTestsByPath"]
    return [JestFile(file.name, [*jest, file], client, options=configured()) for file in sorted(client.glob("tests/*.test.js"))]


SUITES = {suite.__name__: suite for suite in (go, python, rust, cpp, node)}
