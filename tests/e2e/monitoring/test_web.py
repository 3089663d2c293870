"""Metrics, probes, and the dashboard in a real browser."""

import base64
import contextlib
import http.client
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import time
from html.parser import HTMLParser
from pathlib import Path

import pytest
from harness import BINARY, TIMEOUT, lack, underway, wait_until
from locked_set import create_first_user, key_flags, tls_flags
from pymongo.errors import DuplicateKeyError

MARKUP = "<img src=x onerror=document.title='run'><b>&amp;"


def get(port, path, login=None, method="GET", **headers):
    if login:
        headers["Authorization"] = "Basic " + base64.b64encode(login.encode()).decode()
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT)) as link:
        link.request(method, path, headers=headers)
        reply = link.getresponse()
        return reply.status, reply.read().decode()


def start_with_http(replica_set):
    ports = [replica_set.reserve_port() for _ in replica_set.members]
    for member, port in zip(replica_set.members, ports, strict=True):
        member.flags = [*member.flags, "--http", f"127.0.0.1:{port}"]
    return ports


def start_slow_build(db, name):
    db[name].insert_many([{"firm": i} for i in range(2000)])
    index = {"key": {"firm": 1}, "name": MARKUP}
    db.command("createIndexes", name, indexes=[index], docsPerSecond=5, wait=False)


@contextlib.contextmanager
def dashboard(port, *flags):
    command = [BINARY, "dashboard", "--listen", f"127.0.0.1:{port}", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()
    assert process.returncode == 0


class Page(HTMLParser):
    """What Chromium holds once the page's script has drawn it."""

    def __init__(self, url, profile):
        super().__init__()
        self.tags, self.texts = [], []
        flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-sync --dump-dom"
        flags += " --disable-background-networking --disable-component-update"
        flags += " --virtual-time-budget=3000" + (" --no-sandbox" if os.geteuid() == 0 else "")
        command = ["chromium", *flags.split(), f"--user-data-dir={profile}", url]
        self.feed(subprocess.run(command, capture_output=True, text=True, check=True).stdout)

    def handle_starttag(self, tag, attributes):
        self.tags.append((tag, dict(attributes)))

    def handle_data(self, data):
        self.texts.append(data)

    def find(self, tag):
        return [attributes for name, attributes in self.tags if name == tag]


def test_a_member_is_alive_before_it_is_ready(make_set):
    members = make_set(3, start=False)
    ports = start_with_http(members)
    members.members[0].start()
    members.members[0].hello()
    assert get(ports[0], "/healthz")[0] == 200
    assert get(ports[0], "/readyz") == (503, "RECOVERING\n")
    members.start()
    assert [get(port, "/readyz")[0] for port in ports] == [200] * 3


def test_metrics_count_work_and_logs_are_json(make_set):
    members = make_set(1, start=False)
    (port,) = start_with_http(members)
    start_slow_build(members.start().client.shop, 'a"b\\c\nd')
    with socket.create_connection(("127.0.0.1", port)):  # A silent client holds up nobody.
        status, text = get(port, "/metrics")
    assert status == 200 and "underway_inserts_total 2000\n" in text
    assert r'kind="index",ns="shop.a\"b\\c\nd"}' in text
    sample = re.compile(r'underway_\w+(\{(\w+="([^"\\]|\\.)*",?)+\})? [-+.e0-9]+')
    assert all(line[0] == "#" or sample.fullmatch(line) for line in text.splitlines())
    for line in members.members[0].log().splitlines():
        assert {"time", "level", "message"} <= set(json.loads(line))

    assert get(port, "/metrics", method="POST")[0] == 405
    assert get(port, "/metrics", Host="elsewhere.example")[0] == 421
    assert get(port, "/../log")[0] == 404


def test_latencies_count_long_reads_and_no_wait_of_a_stream(make_set):
    """KB2030"""
    db = make_set(1).client.shop
    db.c.insert_many({"_id": n, "memo": str(n)} for n in range(50_000))

    def reads():
        return sum(db.command("serverStatus")["latencyBuckets"]["reads"])

    with db.c.watch(max_await_time_ms=20) as stream:
        before = reads()
        for _ in range(5):
            assert list(db.c.aggregate([{"$group": {"_id": "$memo"}}, {"$count": "n"}]))
            assert stream.try_next() is None
        assert reads() == before + 5


def test_a_rejected_statement_is_counted(make_set):
    db = make_set(1).client.shop
    db.c.insert_one({"_id": 1})
    before = db.command("serverStatus")["requests"]["rejected"]
    with pytest.raises(DuplicateKeyError):
        db.c.insert_one({"_id": 1})
    assert db.command("serverStatus")["requests"]["rejected"] == before + 1


def test_the_manual_lists_every_metric(make_set):
    members = make_set(1, start=False)
    (port,) = start_with_http(members)
    members.start()
    served = re.findall(r"^# HELP underway_(\w+)", get(port, "/metrics")[1], re.MULTILINE)
    page = (Path(__file__).resolve().parents[3] / "docs" / "monitoring.md").read_text()
    cells = re.findall(r"^\|([^|]*)", page.partition("## Metrics")[2], re.MULTILINE)
    listed = re.findall(r"`(\w+)`", "".join(cells))
    assert set(listed) == {*served, "archive_age_seconds"}  # That needs an archive.


def test_logins_for_metrics_are_logged_and_guesses_are_limited(make_set, tmp_path):
    """KB1203, KB1364"""
    members = make_set(1, flags=["--auth", *key_flags(tmp_path / "key")], start=False)
    (port,) = start_with_http(members)
    create_first_user(members.start(), "root", "secret", "root")
    assert get(port, "/metrics", "root:secret")[0] == 200
    wait_until(lambda: '"event":"login"' in members.members[0].log(), "the audit line")
    wait_until(lambda: get(port, "/metrics", "root:wrong")[0] == 429, "the limit")
    wait_until(lambda: get(port, "/metrics", "root:secret")[0] == 200, "a turn")


def test_metrics_need_a_login_when_the_member_does(make_set, tmp_path):
    members = make_set(1, flags=["--auth", *key_flags(tmp_path / "key")], start=False)
    (port,) = start_with_http(members)
    create_first_user(members.start(), "root", "secret", "root")
    assert get(port, "/readyz")[0] == 200
    for login in (None, "root:wrong", "nobody:secret"):
        assert get(port, "/metrics", login)[0] == 401
    log = members.members[0].log()
    assert re.findall('"event":"refused",(.*)"address":"127', log) == ['"user":"admin.root",', ""]

    client = members.new_client(username="root", password="secret")
    client.admin.command("createUser", "monitor", pwd="secret", roles=["read"])
    start_slow_build(client.payroll, "salaries")
    wait_until(lambda: 'ns="payroll.salaries"' in get(port, "/metrics", "root:secret")[1])
    status, refusal = get(port, "/metrics", "monitor:secret")
    assert status == 401 and "payroll" not in refusal
    client.admin.command("grantRolesToUser", "monitor", roles=["readAnyDatabase"])
    assert "underway_job_percent{" in get(port, "/metrics", "monitor:secret")[1]


def test_idle_connections_do_not_keep_a_probe_waiting(make_set):
    members = make_set(1, start=False)
    (port,) = start_with_http(members)
    members.start()
    with contextlib.ExitStack() as stack:
        idle = [
            stack.enter_context(socket.create_connection(("127.0.0.1", port))) for _ in range(600)
        ]
        began = time.monotonic()
        assert get(port, "/healthz") == (200, "alive\n")
        assert time.monotonic() - began < 9  # An idle connection is given 10 s.
        assert idle[0].recv(1) == b""


def test_a_member_with_a_certificate_serves_https(make_set, tmp_path):
    certificate = tmp_path / "member.pem"
    options = {"tlsCAFile": str(certificate)}
    members = make_set(1, tls_flags(certificate), start=False, client_options=options)
    (port,) = start_with_http(members)
    members.start()
    with pytest.raises((ConnectionError, http.client.HTTPException)):
        get(port, "/metrics")
    trust = ssl.create_default_context(cafile=certificate)
    link = http.client.HTTPSConnection("127.0.0.1", port, timeout=TIMEOUT, context=trust)
    with contextlib.closing(link), socket.create_connection(("127.0.0.1", port)):  # A silent one.
        link.request("GET", "/metrics", headers={"Cookie": "a=" + "b" * 10_000})
        assert b"underway_inserts_total 0\n" in link.getresponse().read()
        link.request("GET", "/metrics", headers={"Cookie": "a=" + "b" * 100_000})
        assert link.getresponse().status == 431


def test_the_page_shows_forty_sets_and_names_stay_text(make_set, tmp_path):
    members = make_set(3)
    start_slow_build(members.client.shop, MARKUP)
    members.client.shop[MARKUP].find_one({"firm": 1999})
    members.followers()[0].kill()
    silent = [f"mongodb://127.0.0.1:{members.reserve_port()}" for _ in range(39)]
    (tmp_path / "sets").write_text("\n".join([members.uri, *silent]))
    port = members.reserve_port()

    def has_latency():
        members.client.shop.other.insert_one({})
        samples = json.loads(get(port, "/sets.json")[1])["sets"][0]["latency"]
        return len(samples) > 2 and all("write" in sample for sample in samples[-2:])

    with dashboard(port, "--sets", tmp_path / "sets") as url:
        wait_until(has_latency, "latency samples")
        page = Page(url, tmp_path / "profile")
    assert len(page.find("details")) == 40
    assert "0 of 40 sets healthy, 1 running jobs" in page.texts and "degraded" in page.texts
    assert any(f"index {MARKUP} on shop.{MARKUP}" in text for text in page.texts)
    assert "{firm: ?}" in page.texts and "0 s" in page.texts
    assert any(text.endswith(" GiB") for text in page.texts)
    assert not page.find("img") and "run" not in page.texts
    assert len(page.find("progress")) == 3  # The set's, and each live member's.
    assert any(path["class"] == "write" and "L" in path["d"] for path in page.find("path"))
    links = [a.get("src") or a.get("href") for a in page.find("script") + page.find("link")]
    assert sorted(links) == ["app.js", "style.css"]


def test_the_page_shows_drift_releases_and_the_archives_age(make_set, tmp_path):
    sets = [make_set(1, name=name) for name in ("first", "drifted")]
    for each in sets:
        each.client.shop.invoices.insert_one({})
    sets[0].client.shop.invoices.create_index("number", unique=True, name=MARKUP)
    sets[0].client.admin.command("reportArchive", int(time.time() - 3600) * 1000)
    (tmp_path / "sets").write_text("\n".join(each.uri for each in sets))
    port = sets[0].reserve_port()

    def is_known():
        shown = json.loads(get(port, "/sets.json")[1])["sets"]
        return all("drift" in each and "members" in each for each in shown)

    with dashboard(port, "--sets", tmp_path / "sets") as url:
        wait_until(is_known, "both schemas")
        page = Page(url, tmp_path / "profile")
    assert any(text.endswith(", 1 with drift") for text in page.texts)
    assert page.texts.count("1 to change") == 1 and not page.find("img")
    assert any("build the index" in text and MARKUP in text for text in page.texts)
    release = underway("--version").stdout.split()[1]
    assert page.texts.count(release) == 4  # In each set's row, and its member's.
    assert any(re.fullmatch(r"6\d min", text) for text in page.texts)
    status = underway("fleet", "status", "--sets", tmp_path / "sets").stdout.splitlines()
    assert re.search(rf"{release} .* [KMGT]iB +1h0\dm behind +none", status[1])
    assert re.search(r"iB +none +1 to change", status[2])


def test_the_alert_rules_pass_promtool_and_name_only_real_metrics(make_set):
    root = Path(__file__).resolve().parents[3]
    promtool = shutil.which("promtool", path=f"{root}/build/promtool:{os.environ['PATH']}")
    if not promtool:
        lack("promtool: run `make promtool`")
    rules = root / "packaging" / "alerts.yml"
    subprocess.run([promtool, "check", "rules", rules], check=True)
    cases = Path(__file__).with_name("alert_cases.yml")
    subprocess.run([promtool, "test", "rules", cases], check=True)
    members = make_set(1, start=False)
    (port,) = start_with_http(members)
    members.start()
    start_slow_build(members.client.shop, "slow")
    members.client.admin.command("reportArchive", int(time.time()) * 1000)
    named = set(re.findall(r"\bunderway_\w+", rules.read_text()))
    wait_until(lambda: named <= set(re.findall(r"(?m)^\w+", get(port, "/metrics")[1])), "metrics")


def test_the_page_does_not_wait_for_a_frozen_member_to_time_out(make_set):
    members = make_set(3)
    frozen, port = members.followers()[0], members.reserve_port()

    def shown():
        (status,) = json.loads(get(port, "/sets.json")[1])["sets"]
        roles = {member["address"]: member["role"] for member in status.get("members", [])}
        return status["health"], roles.get(frozen.address)

    with dashboard(port, "--uri", f"{members.uri}&connectTimeoutMS={5 * TIMEOUT * 1000}"):
        wait_until(lambda: shown()[0] == "healthy")
        frozen.pause()
        try:
            wait_until(lambda: shown()[1] == "unreachable", "the frozen member to be missed")
            assert shown()[0] != "healthy"
        finally:
            frozen.resume()
        wait_until(lambda: shown()[0] == "healthy")


def test_the_page_can_need_a_password(shared_set, tmp_path):
    (tmp_path / "password").write_bytes(b"open sesame\r\n")
    port = shared_set.reserve_port()
    with dashboard(port, "--uri", shared_set.uri, "--page-password-file", tmp_path / "password"):
        assert [get(port, "/sets.json", login)[0] for login in (None, "a:open")] == [401, 401]
        assert get(port, "/sets.json", "anyone:open sesame")[0] == 200


@pytest.mark.parametrize("command", ["dashboard", "serve"])
def test_no_page_is_served_beyond_loopback_unasked(shared_set, tmp_path, command):
    here, everywhere = (f"{host}:{shared_set.reserve_port()}" for host in ("127.0.0.1", "0.0.0.0"))
    flags = {
        "dashboard": ["--uri", shared_set.uri, "--listen"],
        "serve": ["--dir", tmp_path, "--set", "s", "--listen", here, "--members", here, "--http"],
    }
    refused = underway(command, *flags[command], everywhere, check=False)
    assert refused.returncode == 1 and "--insecure" in refused.stderr


def test_no_password_is_taken_in_the_clear_beyond_loopback(shared_set, tmp_path):
    (tmp_path / "password").write_text("open sesame")
    flags = ["--uri", shared_set.uri, "--page-password-file", tmp_path / "password"]
    listen = f"0.0.0.0:{shared_set.reserve_port()}"
    refused = underway("dashboard", *flags, "--listen", listen, check=False, timeout=TIMEOUT / 4)
    assert refused.returncode == 1 and "--tls-certificate-key-file" in refused.stderr


def test_metrics_take_no_password_in_the_clear_beyond_loopback(shared_set, tmp_path):
    here, everywhere = (f"{host}:{shared_set.reserve_port()}" for host in ("127.0.0.1", "0.0.0.0"))
    flags = ["--dir", tmp_path / "d", "--set", "s", "--listen", here, "--members", here]
    flags += ["--auth", *key_flags(tmp_path / "key"), "--http", everywhere]
    refused = underway("serve", *flags, check=False, timeout=TIMEOUT / 4)
    assert refused.returncode == 1 and "--tls-certificate-key-file" in refused.stderr
    assert not (tmp_path / "d").exists()


def test_every_request_gets_a_reply(make_set):
    members = make_set(1, start=False)
    (port,) = start_with_http(members)
    members.start()
    assert get(port, "/metrics", Cookie="a=" + "b" * 100_000)[0] == 431
    assert get(port, "/metrics", **{"Content-Length": "many"})[0] == 400
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT)) as link:
        with contextlib.ExitStack() as silent:
            for _ in range(130):
                silent.enter_context(socket.create_connection(("127.0.0.1", port)))
            link.request("GET", "/metrics")
        assert link.getresponse().status == 200


def test_a_request_may_come_in_pieces_but_must_be_whole(make_set):
    members = make_set(1, start=False)
    (port,) = start_with_http(members)
    members.start()
    request = b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
    for sent, status in ((request, b"200"), (request[:-2], b"400")):
        with socket.create_connection(("127.0.0.1", port), TIMEOUT) as link:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for byte in sent:
                link.sendall(bytes([byte]))
            link.shutdown(socket.SHUT_WR)
            with link.makefile("rb") as reply:
                assert reply.read().split()[1] == status
