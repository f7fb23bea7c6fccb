"""How the comparisons fetch Kafka, and start one of its three servers."""

import subprocess
from collections.abc import Mapping
from pathlib import Path

VERSION = "4.4.0"


def fetch(folder: Path, wanted: list[tuple[str, str, str]]) -> None:
    """Copies these artifacts of Maven's into a new folder, with all that they need."""
    if folder.exists():
        return
    folder.parent.mkdir(parents=True, exist_ok=True)
    name = "<groupId>{}</groupId><artifactId>{}</artifactId><version>{}</version>".format
    dependencies = "".join(f"<dependency>{name(*jar)}</dependency>" for jar in wanted)
    pom = f"<modelVersion>4.0.0</modelVersion>{name('peers', folder.name, 1)}<dependencies>{dependencies}</dependencies>"
    (folder.parent / "pom.xml").write_text(f"<project>{pom}</project>")
    command = ["mvn", "-q", "-B", "dependency:copy-dependencies", f"-DoutputDirectory={folder.name}"]
    subprocess.run(command, cwd=folder.parent, check=True, timeout=600, stdout=subprocess.DEVNULL)


def install(tools: Path) -> None:
    fetch(tools / "kafka", [("org.apache.kafka", "kafka_2.13", VERSION), ("org.slf4j", "slf4j-simple", "1.7.36")])


def prepare(tools: Path, java: str, home: Path, number: int, addresses: list[tuple[str, str]], more: Mapping[str, object]) -> list[str]:
    """Writes a server's settings, and returns the command that runs it. Each address is for clients, and for the controllers."""
    settings = {
        "process.roles": "broker,controller",
        "node.id": number,
        "controller.quorum.voters": ",".join(f"{n}@{address}" for n, (_, address) in enumerate(addresses)),
        "listeners": "PLAINTEXT://{},CONTROLLER://{}".format(*addresses[number]),
        "controller.listener.names": "CONTROLLER",
        "log.dirs": home / "data",
        "min.insync.replicas": 2,
        "offsets.topic.num.partitions": 3,
        "group.initial.rebalance.delay.ms": 0,
        "socket.listen.backlog.size": 1024,
        "log.segment.delete.delay.ms": 1000,
        "num.replica.fetchers": 4,
        "replica.fetch.backoff.ms": 100,
        **more,
    }
    (home / "config").write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
    # The collector's options are those of Kafka's own start script.
    java += " -Xms1g -Xmx2g -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:InitiatingHeapOccupancyPercent=35"
    java += " -XX:-UsePerfData -XX:-UseDynamicNumberOfCompilerThreads -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -cp \"$0\""
    script = f'{java} kafka.tools.StorageTool format -t cGVlcnNwZWVyc3BlZXJzMQ -c "$1" && exec {java} kafka.Kafka "$1"'
    return ["sh", "-c", script, str(tools / "kafka/*"), str(home / "config")]
