"""Many connections at once, as after a failover. The tests judge order, and not time."""

import contextlib
import select
import socket
import ssl
import subprocess

import pytest
from harness import TIMEOUT, wait_until
from raw_wire import MORE_TO_COME, Raw, message

STORM = 800  # Within the usual limit on open files.
TRUSTING = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TRUSTING.check_hostname = False
TRUSTING.verify_mode = ssl.CERT_NONE


@pytest.fixture(scope="module")
def certificate(tmp_path_factory):
    """Its long key makes each handshake cost the member milliseconds, and the client little."""
    path = tmp_path_factory.mktemp("secrets") / "member.pem"
    command = "openssl req -x509 -newkey rsa:4096 -nodes -subj /CN=test -keyout - -out -"
    command += " -addext subjectAltName=IP:127.0.0.1"
    path.write_bytes(subprocess.run(command.split(), check=True, capture_output=True).stdout)
    return str(path)


@pytest.fixture
def start(make_set, certificate):
    def make(*flags):
        flags += ("--threads", 1, "--tls-certificate-key-file", certificate)
        return make_set(1, flags, client_options={"tlsCAFile": certificate}).leader()

    return make


def client_hello():
    sent = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        TRUSTING.wrap_bio(ssl.MemoryBIO(), sent).do_handshake()
    return sent.read()


def connect(member, first_bytes):
    link = socket.create_connection(("127.0.0.1", member.port), TIMEOUT)
    link.sendall(first_bytes)
    return link


def over_tls(member):
    connection = Raw(member)
    connection.socket = TRUSTING.wrap_socket(connection.socket)
    return connection


@contextlib.contextmanager
def storm(member):
    """Handshakes that all begin at once. Gives a function that counts the answered ones."""
    hello, links = client_hello(), select.poll()
    with contextlib.ExitStack() as stack:
        member.pause()
        for _ in range(STORM):
            links.register(stack.enter_context(connect(member, hello)), select.POLLIN)
        member.resume()
        wait_until(lambda: len(links.poll(0)) > 10, "the first answers", interval=0.005)
        yield lambda: len(links.poll(0))


def open_connections(member):
    return member.client.admin.command("serverStatus")["connections"]["current"]


def test_a_connected_client_is_served_through_a_storm(start):
    member = start()
    with over_tls(member) as connected, storm(member) as answered:
        for _ in range(10):
            assert connected.command({"ping": 1})["ok"]
        assert answered() < STORM * 0.75


def test_a_newcomer_does_not_wait_behind_those_who_may_have_given_up(start):
    member = start()
    with storm(member) as answered, over_tls(member) as newcomer:
        assert newcomer.command({"ping": 1})["ok"]
        assert answered() < STORM * 0.75
        wait_until(lambda: answered() == STORM, "the older ones to get their turn")


def test_another_member_does_not_wait_behind_a_storm(start):
    member = start()
    with storm(member) as answered, connect(member, b"UWPRT") as peer:
        assert peer.recv(1)
        assert answered() < STORM * 0.75


def test_those_who_give_up_leave_their_places(start):
    member = start()
    with storm(member):
        wait_until(lambda: open_connections(member) > STORM)
    wait_until(lambda: open_connections(member) < 20)


def test_a_stalled_handshake_is_closed(start):
    member = start("--patience-seconds", 2)
    for first_bytes in (client_hello()[:50], client_hello()):
        with connect(member, first_bytes) as stalled:
            stalled.settimeout(TIMEOUT / 4)
            while stalled.recv(65536):
                pass


def test_a_write_that_leaves_with_the_end_of_the_handshake_is_run(start):
    member = start()
    for _ in range(20):
        with over_tls(member) as hasty:
            insert = {"insert": "c", "documents": [{}], "$db": "test"}
            hasty.send(message(insert, flags=MORE_TO_COME))
    wait_until(lambda: member.client.test.c.count_documents({}) == 20)


def test_the_log_says_that_connections_are_refused(make_set):
    member = make_set(1, ["--max-connections", 20]).leader()
    with contextlib.ExitStack() as stack:
        for _ in range(30):
            stack.enter_context(Raw(member)).command({"ping": 1})
    wait_until(lambda: "raise --max-connections" in member.log(), timeout=TIMEOUT / 4)
    assert member.log().count("refusing connections at the limit of 20") < 5
