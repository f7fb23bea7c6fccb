"""Cases about object stores that refuse, or are slow. The store is a small imitation of S3 on loopback."""

import calendar
import contextlib
import re
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import CONTROL, by_name, require, wait_until
from members import stock_client
from sites import Site, point_in, seconds_of


class Store(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, folder):
        super().__init__(("127.0.0.1", 0), Request)
        self.objects, self.lock, self.keys = {}, threading.Lock(), folder / "keys"
        # It is given each request, and may return the status with which to refuse it.
        self.rule = lambda request: None
        self.before_body = lambda request: None
        self.seconds_ahead = 0
        self.write_keys("first")
        self.url = f"s3://freight?credentials={self.keys}&endpoint=http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def write_keys(self, name):
        self.keys.write_text(f"aws_access_key_id = {name}\naws_secret_access_key = dummy\n")

    def act(self, request):
        key = request.key
        if request.command == "PUT":
            if request.headers["If-None-Match"] and key in self.objects:
                return 412, b"", {}
            self.objects[key] = request.body
            return 200, b"", {}
        if request.command == "POST":
            (key,) = re.findall("<Key>(.*?)</Key>", request.body.decode())
            self.objects.pop(key, None)
            return 200, f"<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>".encode(), {}
        if "list-type" in request.query:
            return 200, self.listing(request.query.get("prefix", ""), "delimiter" in request.query), {}
        if key not in self.objects:
            return 404, b"", {}
        data = self.objects[key]
        if span := re.match(r"bytes=(\d+)-(\d+)", request.headers.get("Range", "")):
            first, last = int(span[1]), min(int(span[2]), len(data) - 1)
            return 206, data[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(data)}"}
        return 200, data, {}

    def listing(self, prefix, has_folders):
        rows = set()
        for key in (key for key in self.objects if key.startswith(prefix)):
            folder, slash, _ = key.removeprefix(prefix).partition("/")
            if has_folders and slash:
                rows.add(f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
            else:
                size = len(self.objects[key])
                rows.add(f"<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>")
        return f"<ListBucketResult>{''.join(sorted(rows))}</ListBucketResult>".encode()


class Request(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def date_time_string(self, *_):
        return super().date_time_string(time.time() + self.server.seconds_ahead)

    def serve(self):
        url = urllib.parse.urlsplit(self.path)
        self.key, self.query = urllib.parse.unquote(url.path)[len("/freight/") :], dict(urllib.parse.parse_qsl(url.query))
        self.server.before_body(self)
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        refusal = self.server.rule(self)
        with self.server.lock:
            status, body, headers = (refusal, b"", {}) if refusal else self.server.act(self)
        self.send_response(status)
        for name, value in {"Content-Length": len(body), "ETag": '"1"', "Last-Modified": self.date_time_string(), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_PUT = do_HEAD = do_POST = serve


def backs_up(site, seconds=60):
    """The verdict on whether a new message gets into a restore point."""
    require(site.publish([("van", "scan")], 60), "a publish failed")
    now = time.time()
    has_point = wait_until(lambda: (point := point_in(site.plan())) and seconds_of(point[1]) > now, seconds)
    return bool(has_point), site.plan()


def new_keys_need_no_restart(folder):
    store = Store(folder)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        site.up()
        site.await_backup()
        store.write_keys("second")
        store.rule = lambda request: not CONTROL and "Credential=first" in request.headers["Authorization"] and 403
        return backs_up(site)


def missing_objects_are_refused(folder):
    """Some stores answer so if the keys may list only a prefix."""
    store = Store(folder)
    store.rule = lambda it: not CONTROL and it.command in ("GET", "HEAD") and it.key and it.key not in store.objects and 403
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        site.up()
        return backs_up(site)


def rot(store, kind):
    """The store refuses to serve its newest object of this kind, until that is written again. Returns its name."""
    rotten = [[key for key in store.objects.copy() if kind in key][-1]]

    def rule(request):
        if request.key in rotten and request.command == "PUT" and not request.headers["If-None-Match"]:
            rotten.clear()
        return not CONTROL and request.command == "GET" and request.key in rotten and 400

    store.rule = rule
    return rotten[0]


def unserved_pack_is_uploaded_again(folder):
    store = Store(folder)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        site.up()
        require(*backs_up(site))
        rot(store, ".pack-")
        return bool(wait_until(lambda: "All its objects are there" in site.plan(), 60)), site.plan()


def unserved_head_stops_no_upload(folder):
    """The operator is told its name, and removes it."""
    store = Store(folder)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        site.up()
        require(*backs_up(site))
        head = rot(store, ".head")
        if not CONTROL and not wait_until(lambda: site.brokers_say(f"the object {head} cannot be read"), 60):
            return False, "the log does not name the head"
        known = {key for key in store.objects.copy() if ".head" in key}
        require(site.publish([("van", "later")], 60), "a publish failed")
        if not wait_until(lambda: any(".head" in key and key not in known for key in store.objects.copy()), 60):
            return False, "nothing more is uploaded"
        store.rule = lambda request: None
        with store.lock:
            del store.objects[head]
        return bool(wait_until(lambda: "All its objects are there" in site.plan(), 60)), site.plan()


def oldest_object_is_cold(folder):
    store = Store(folder)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        site.up()
        require(*backs_up(site))
        store.rule = lambda request: not CONTROL and request.command == "GET" and "identity" in request.key and 403
        site.kill("broker")
        site.up("broker")
        return backs_up(site)


def pack_takes_over_half_a_minute(folder):
    store = Store(folder)
    store.rule = lambda request: not CONTROL and len(request.body) > 3_000_000 and time.sleep(35)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site, open("/dev/urandom", "rb") as noise:
        site.up()
        stock_client(site.url).create_producer("van").send(noise.read(4_000_000))
        return backs_up(site, 100)


def one_pack_is_never_answered(folder, is_read=True):
    """All other requests succeed. A limit that follows the size would give this one four minutes."""
    store, lost = Store(folder), []

    def lose_one(request):
        if not CONTROL and not lost and int(request.headers.get("Content-Length", 0)) > 12_000_000:
            lost.append(request.key)
            threading.Event().wait()

    setattr(store, "rule" if is_read else "before_body", lose_one)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site, open("/dev/urandom", "rb") as noise:
        site.up()
        producer = stock_client(site.url).create_producer("van")
        while not (lost or CONTROL):
            for _ in range(5):
                producer.send_async(noise.read(4_000_000), None)
            producer.flush()
            wait_until(lambda: lost, 10)
        return backs_up(site, 120)


def one_pack_is_never_read(folder):
    return one_pack_is_never_answered(folder, is_read=False)


def clocks_are_an_hour_apart(folder):
    store = Store(folder)
    store.seconds_ahead = 0 if CONTROL else 3600
    signed_at = lambda request: calendar.timegm(time.strptime(request.headers["x-amz-date"], "%Y%m%dT%H%M%SZ"))
    store.rule = lambda request: abs(time.time() + store.seconds_ahead - signed_at(request)) > 900 and 403
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        site.up()
        return backs_up(site)


def age_outlives_a_restart(folder):
    store = Store(folder)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        age = lambda: site.metric("broker_restore_point_age_seconds", "broker") or 0
        site.up()
        site.await_backup()
        store.rule = lambda request: 403
        require(wait_until(lambda: age() >= 12, 60), "the age does not rise")
        if not CONTROL:
            site.kill("broker")
            site.up("broker")
        reported = wait_until(age, 60)
        return reported >= 10, f"the newest point is said to be {reported} s old"


def brokers_die_before_the_hand_overs_marker(folder):
    store, was_refused = Store(folder), threading.Event()
    store.rule = lambda request: request.command == "PUT" and "handed-over" in request.key and (was_refused.set() or 403)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        site.up()
        threading.Thread(target=lambda: was_refused.wait() and site.kill("broker"), daemon=True).start()
        is_reported_done, said = site.command("cluster", "hand-over", "--yes", seconds=60)
        require(was_refused.is_set(), said)
        if is_reported_done or "Start one of them" not in said:
            return False, said + site.plan()
        store.rule = lambda request: None
        site.start("broker")
        wait_until(lambda: site.brokers_say("has been handed over"), 60)
        is_reported_done, said = site.command("cluster", "hand-over", "--yes", seconds=60)
        return is_reported_done and "nothing is lost" in site.plan(), said + site.plan()


@contextlib.contextmanager
def put_back_after_a_hand_over(folder, put_back, rebuilds=False):
    """Its broker has just been started, and the bucket refuses everything. Also yields the store, and the plan of a restore."""
    store = Store(folder)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        disks = site.names("meta", "storage")
        site.up()
        require(*backs_up(site))
        site.kill()
        for name in disks:
            site.copy_disk(name, folder / f"earlier-{name}")
        site.up()
        require(site.publish([("van", "later")], 60), "a publish failed")
        require(*site.command("cluster", "hand-over", "--yes", seconds=90))
        site.kill()
        before = site.plan()
        for name in disks:
            put_back(site, name, folder / f"earlier-{name}")
        (site.folder / "broker-0.log").write_text("")
        store.rule = lambda request: not CONTROL and 403
        if rebuilds:
            require(*site.rebuild_etcd())
        site.up("meta", "storage")
        site.start("broker")
        yield site, store, before


def put_back_site_sees_its_hand_over(folder):
    """The bucket refuses everything until the broker has stopped waiting for it."""
    with put_back_after_a_hand_over(folder, Site.revert_disk) as (site, store, before):
        require(CONTROL or wait_until(lambda: site.ready("broker"), 60), "the broker waits for its bucket")
        store.rule = lambda request: None
        has_stopped = wait_until(lambda: site.brokers_say("has been handed over; go on elsewhere"), 60)
        return bool(has_stopped) and site.plan() == before, site.plan()


def put_back_site_confirms_nothing(folder, put_back, rebuilds=False):
    with put_back_after_a_hand_over(folder, put_back, rebuilds) as (site, store, _):
        require(wait_until(lambda: site.ready("broker") or site.brokers_say("are copies") or CONTROL, 60), "the broker does not start")
        if site.publish([("van", "lost")], 5 + 55 * bool(site.ready("broker"))):
            return False, "a site that was handed over confirms a message"
        store.rule = lambda request: None
        has_stopped = wait_until(lambda: site.brokers_say("has been handed over; go on elsewhere"), 60)
        return bool(has_stopped), "it has stopped" if has_stopped else "it has not stopped"


def copied_site_waits_for_its_bucket(folder):
    return put_back_site_confirms_nothing(folder, Site.replace_disk)


def site_that_is_rebuilt_from_copies_waits_for_its_bucket(folder):
    return put_back_site_confirms_nothing(folder, Site.replace_disk, rebuilds=True)


def image_serves_until_it_reaches_its_bucket(folder):
    """What it has confirmed meanwhile is in no restore point."""
    with put_back_after_a_hand_over(folder, Site.revert_disk) as (site, store, before):
        is_served = CONTROL or (wait_until(lambda: site.ready("broker"), 60) and site.publish([("van", "lost")], 60))
        store.rule = lambda request: None
        has_stopped = wait_until(lambda: site.brokers_say("has been handed over; go on elsewhere"), 60)
        return bool(is_served and has_stopped) and site.plan() == before, f"it served: {bool(is_served)}; it has stopped: {bool(has_stopped)}"


def moved_site_needs_its_bucket_only_once(folder):
    store = Store(folder)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        site.up()
        site.kill()
        for name in site.names("meta", "storage"):
            site.copy_disk(name, folder / "copy")
            site.replace_disk(name, folder / "copy")
        site.up()
        site.kill()
        store.rule = lambda request: not CONTROL and 403
        site.up()
        is_served = bool(site.publish([("van", "scan")], 60))
        return is_served, "it serves" if is_served else "it does not serve"


def disk_that_moves_beside_a_broker_stops_no_later_start(folder):
    store = Store(folder)
    with Site(folder, 0, store.url, shards=1, brokers=1) as site:
        site.up()
        require(*backs_up(site))
        site.kill("meta", "storage")
        site.copy_disk("storage-0", folder / "copy")
        site.replace_disk("storage-0", folder / "copy")
        site.up()
        require(*backs_up(site))
        # The broker looks at both markers, and at etcd's note, every two seconds.
        looks = []
        store.rule = lambda request: looks.append(request.key) if request.key.endswith("promoted") else None
        require(wait_until(lambda: len(looks) > 4, 60), "the broker does not look")
        store.rule = lambda request: not CONTROL and 403
        site.kill("broker")
        site.start("broker")
        is_served = bool(wait_until(lambda: site.ready("broker"), 60))
        return is_served, "it serves" if is_served else "it does not serve"


def copied_site_believes_no_empty_bucket(folder):
    with put_back_after_a_hand_over(folder, Site.replace_disk) as (site, store, _):
        store.rule = lambda request: not CONTROL and 404
        wait_until(lambda: site.ready("broker") or site.brokers_say("this is not the bucket") or CONTROL, 60)
        is_served = bool(site.publish([("van", "lost")], 5))
        return not is_served, "it confirms a message" if is_served else "it confirms nothing"


def rebuild_is_no_copy(folder):
    """All that the newest point names has been trimmed since, so the disks no longer know who wrote it."""
    store = Store(folder)
    with Site(folder, 0, store.url, "broker:generations_on_disk=0", shards=1, brokers=1) as site:
        site.up()
        require(*backs_up(site))
        store.rule = lambda request: request.command == "PUT" and "/cuts/" in request.key and 403
        site.must("DELETE", "persistent/public/default/van?force=true")
        for _ in range(3):
            time.sleep(6)
            site.kill()
            site.up()
            require(site.publish([("drill", "scan")], 60), "a publish failed")
        site.kill()
        store.rule = lambda request: None
        if not CONTROL:
            require(*site.rebuild_etcd())
        site.up()
        require(*backs_up(site))
        is_noticed = any(key.endswith("roll-calls/copied") for key in store.objects.copy())
        return not is_noticed, "it is taken for a copy" if is_noticed else "it is taken for itself"


CASES = by_name(
    rebuild_is_no_copy,
    disk_that_moves_beside_a_broker_stops_no_later_start,
    copied_site_believes_no_empty_bucket,
    put_back_site_sees_its_hand_over,
    copied_site_waits_for_its_bucket,
    site_that_is_rebuilt_from_copies_waits_for_its_bucket,
    image_serves_until_it_reaches_its_bucket,
    moved_site_needs_its_bucket_only_once,
    brokers_die_before_the_hand_overs_marker,
    new_keys_need_no_restart,
    missing_objects_are_refused,
    unserved_pack_is_uploaded_again,
    unserved_head_stops_no_upload,
    oldest_object_is_cold,
    pack_takes_over_half_a_minute,
    one_pack_is_never_answered,
    one_pack_is_never_read,
    clocks_are_an_hour_apart,
    age_outlives_a_restart,
)
