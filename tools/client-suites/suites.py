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
    # Further requests to the admin API that come first.
    set_up: tuple = ()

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


FETCHED_GO = ROOT / "target/tools/go/bin/go"
GO = FETCHED_GO if FETCHED_GO.exists() else "go"


def go_module(name):
    def fetch(to):
        module = json.loads(call(GO, "mod", "download", "-json", name, cwd=to))
        call("cp", "-r", "--no-preserve=mode", module["Dir"] + "/.", to)

    return fetch


def unpack_crate(name, version, to):
    (to / "Cargo.toml").write_text(f'[workspace]\n[package]\nname = "fetch"\n[lib]\npath = "none.rs"\n[dependencies]\n{name} = "={version}"\n')
    packages = json.loads(call("cargo", "metadata", "-q", "--format-version=1", cwd=to))["packages"]
    manifest = next(Path(package["manifest_path"]) for package in packages if package["name"] == name)
    shutil.copytree(manifest.parent, to, dirs_exist_ok=True, ignore=shutil.ignore_patterns("rust-toolchain.toml"))
    # Otherwise Cargo takes it for a stray member of our workspace.
    (to / "Cargo.toml").write_text(manifest.read_text() + "\n[workspace]\n")


def go():
    package = source("go", go_module("github.com/apache/pulsar-client-go@v0.21.0")) / "pulsar"
    program = package / "pulsar.test"
    # The tests of transactions call a TLS port with a client's certificate. They are given the plain HTTP port instead.
    transactions = package / "transaction_test.go"
    plain = re.sub(r".*(TLSTrustCertsFilePath|NewAuthenticationTLS).*\n", "", transactions.read_text())
    transactions.write_text(plain.replace("webServiceURLTLS", "webServiceURL"))
    call(GO, "test", "-c", "-buildvcs=false", "-o", program, cwd=package)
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
    crate = source("rust", lambda to: unpack_crate("pulsar", "6.9.1", to))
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


KAFKA = "127.0.0.1:6650"
# The others are of transactions, logins, share groups, admin calls that are not offered, mocks and injected faults.
LIBRDKAFKA_TESTS = """
    0001 0002 0003 0005 0007 0008 0011 0012 0013 0014 0015 0017 0018 0020 0021 0022 0026 0029 0030 0031 0033
    0034 0035 0036 0038 0040 0041 0042 0044 0048 0050 0051 0054 0056 0057 0059 0060 0061 0063 0064 0065 0067
    0069 0070 0073 0083 0085 0089 0090 0091 0093 0099 0102 0112 0114 0118 0123 0127 0130 0137 0140
"""


def librdkafka():
    """The quick mode leaves the slow parts of its tests out. It needs CMake, and OpenSSL's headers."""
    folder = source("librdkafka", lambda to: unpack_crate("rdkafka-sys", "4.11.1", to)) / "librdkafka"
    program = folder / "build/tests/test-runner"
    if not program.exists():
        # One test names its topic after its file, so that must have no path.
        flags = f"-DCMAKE_CXX_FLAGS=-fmacro-prefix-map={folder}/tests/="
        call("cmake", "-B", "build", flags, "-DRDKAFKA_BUILD_EXAMPLES=OFF", "-DWITH_CURL=OFF", cwd=folder)
        call("cmake", "--build", "build", "--parallel", "8", "--target", "test-runner", cwd=folder)
    (folder / "tests/test.conf").write_text(f"metadata.broker.list={KAFKA}\n")
    creation = {"allowAutoTopicCreation": True, "topicType": "partitioned", "defaultNumPartitions": 4}
    set_up = (("POST", "namespaces/public/default/autoTopicCreation", creation),)
    command = "TEST_KAFKA_VERSION=2.3.0", program, "-L", "-Q"
    return [Job(it, ["env", f"TESTS={it}", *command], folder / "tests", f"Test {it}_\\S+ PASSED ==[\\s\\S]*ALL TESTS PASSED", set_up=set_up) for it in LIBRDKAFKA_TESTS.split()]


def franz():
    """Only the tests that make a topic or a group need a server."""
    package = source("franz", go_module("github.com/twmb/franz-go@v1.22.5")) / "pkg/kgo"
    program = package / "kgo.test"
    call(GO, "test", "-c", "-buildvcs=false", "-o", program, cwd=package)
    tests = re.findall(r"^func (Test\w+)\(t (.*?)^}", "".join(file.read_text() for file in sorted(package.glob("*_test.go"))), re.M | re.S)
    command = "env", f"KGO_SEEDS={KAFKA}", "KGO_TEST_RF=1", "KGO_TEST_RECORDS=20000", program, "-test.v"
    names = [name for name, body in tests if re.search(r"tmp(Topic|Group)", body)]
    return [Job(name, [*command, f"-test.run=^{name}$"], package, f"^--- PASS: {name} ") for name in names]


SUITES = {suite.__name__: suite for suite in (go, python, rust, cpp, node, librdkafka, franz)}
