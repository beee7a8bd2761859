"""A cancel stops the work that was unfinished when it was sent, and no later statement."""

import socket
import struct
import time
from contextlib import ExitStack

import pytest
from distributed_database import make_cluster_options
from gateway_tools import (
    FLUSH,
    SYNC,
    encode_statement,
    log_in,
    read_error_codes,
    read_messages,
    run_further_gateway,
    upgrade_gateway,
)
from holdfast_tools.cluster import run_cluster, wait_until
from holdfast_tools.ports import reserve_ports
from postgres_messages import encode_message
from postgres_tools import query_value

CANCEL_REQUEST_CODE = 80877102
CANCELLED = ["57014"]
INSERT = "INSERT INTO sales VALUES (1)"


class Application:
    """A connection without a driver. Its cancels go to the gateway on `cancel_port`."""

    def __init__(self, cluster, cancel_port):
        self.cluster = cluster
        self.pair_count = len(cluster.fetch_status()["pairs"])
        self.observer = cluster.open_connection(port=cancel_port)
        self.observer.execute("DROP TABLE IF EXISTS sales; CREATE TABLE sales (id int)")
        self.cancel_address = ("127.0.0.1", cancel_port)
        self.socket = socket.create_connection(("127.0.0.1", cluster.port), timeout=30)
        self.stream, key = log_in(self.socket, cluster.uri)
        self.cancel_packet = struct.pack("!II", 16, CANCEL_REQUEST_CODE) + key

    def send_cancel(self, closure="wait"):
        with socket.create_connection(self.cancel_address, timeout=30) as sender:
            sender.sendall(self.cancel_packet)
            if closure == "shutdown":
                sender.shutdown(socket.SHUT_WR)
            if closure != "close":
                assert sender.recv(1) == b""

    def run_query(self, text):
        self.socket.sendall(encode_message(b"Q", text))
        return read_error_codes(self.stream)

    def count_sales(self):
        return query_value(self.observer, "SELECT count(*) FROM sales")

    def start_blocked_pipeline(self, last_messages):
        """Return once the gateway holds back the rest, because the results are unread."""
        self.socket.sendall((encode_statement("SELECT repeat('x', 100000)") + FLUSH) * 400)
        self.socket.sendall(last_messages)
        self.socket.recv(1, socket.MSG_PEEK)
        time.sleep(1)

    def start_lock_wait(self):
        self.observer.execute("BEGIN; LOCK sales")
        self.socket.sendall(encode_message(b"Q", INSERT))
        self.wait_for_lock_waiter()

    def wait_for_lock_waiter(self):
        nodes = [self.cluster.find_node("primary", index) for index in range(self.pair_count)]
        wait_until(lambda: any(int(n.fetch_status()["engine"]["waiter_count"]) for n in nodes))


@pytest.fixture(scope="module", params=["pair", "database"])
def gateways(request, tmp_path_factory):
    """A cluster, and the ports of its gateway and of another one."""
    options = make_cluster_options(2) if request.param == "database" else {}
    with ExitStack() as resources:
        directory = tmp_path_factory.mktemp("cluster")
        cluster = resources.enter_context(run_cluster(directory, spares=0, **options))
        port = resources.enter_context(reserve_ports(2))
        resources.enter_context(
            run_further_gateway(
                cluster,
                f"--listen-address=127.0.0.1:{port}",
                f"--status-address=127.0.0.1:{port + 1}",
            )
        )
        yield cluster, {"same": cluster.port, "other": port}


@pytest.fixture(params=["same", "other"])
def application(request, gateways):
    cluster, ports = gateways
    application = Application(cluster, ports[request.param])
    with application.socket, application.stream, application.observer:
        yield application


@pytest.mark.parametrize("closure", ["wait", "shutdown"])
def test_finished_cancel_hits_no_later_statement(application, closure):
    for _ in range(300):
        application.send_cancel(closure)
        assert application.run_query("SELECT pg_sleep(0.002)") == []


@pytest.mark.parametrize("closure", ["close", "shutdown"])
def test_cancel_works_if_its_sender_does_not_wait(application, closure):
    for _ in range(5):
        application.start_lock_wait()
        application.send_cancel(closure)
        assert read_error_codes(application.stream) == CANCELLED
        application.observer.execute("COMMIT")


@pytest.mark.parametrize("is_extended", [False, True])
def test_cancel_between_the_pieces_of_a_copy(application, is_extended):
    text = "COPY sales FROM STDIN"
    start = encode_statement(text) + SYNC if is_extended else encode_message(b"Q", text)
    rows = encode_message(b"d", suffix=b"1\n" * 150_000)
    for first_rows in [b"", rows]:
        application.socket.sendall(start)
        next(kind for kind, _ in read_messages(application.stream) if kind == b"G")
        application.socket.sendall(first_rows)
        application.send_cancel()
        application.socket.sendall(rows + encode_message(b"c") + SYNC * is_extended)
        assert read_error_codes(application.stream) == CANCELLED
    assert application.count_sales() == 0


@pytest.mark.parametrize("has_upgrade", [False, True])
def test_cancel_stops_a_pipeline_that_waits_in_the_gateway(application, has_upgrade):
    application.start_blocked_pipeline(encode_statement(INSERT) + SYNC + encode_message(b"Q", ""))
    application.send_cancel()
    if has_upgrade:
        upgrade_gateway(application.cluster)
    assert [read_error_codes(application.stream) for _ in range(2)] == [CANCELLED, []]
    assert application.count_sales() == 0
    assert application.run_query(INSERT) == []


def test_cancel_stops_a_running_pipeline_of_short_statements(application):
    statement = encode_statement("SELECT pg_sleep(0)") + FLUSH
    application.socket.sendall(statement * 2000 + encode_statement("SELECT pg_sleep(60)") + SYNC)
    application.socket.recv(1, socket.MSG_PEEK)
    application.send_cancel()
    assert read_error_codes(application.stream) == CANCELLED


@pytest.mark.parametrize("end", [SYNC, FLUSH], ids=["sync", "flush"])
def test_cancel_that_a_routine_handles_hits_no_further_statement(application, end):
    application.observer.execute("BEGIN; LOCK sales")
    # The notices make the reply partial after the handler has run.
    block = f"""DO $$ BEGIN {INSERT}; EXCEPTION WHEN query_canceled THEN
        RAISE NOTICE '%', repeat('x', 300000); END $$"""
    application.socket.sendall(
        encode_statement(block) + end + encode_statement("SELECT pg_sleep(0.01)") + SYNC
    )
    application.wait_for_lock_waiter()
    application.send_cancel()
    for _ in range(2 if end == SYNC else 1):
        assert read_error_codes(application.stream) == []


def test_cancel_spares_the_later_statements_of_an_idle_pipeline(application):
    application.socket.sendall(encode_statement(INSERT) + FLUSH + encode_message(b"C", "Sunused"))
    next(kind for kind, _ in read_messages(application.stream) if kind == b"C")
    application.send_cancel()
    application.socket.sendall(encode_statement(INSERT) + SYNC)
    assert read_error_codes(application.stream) == []
    assert application.count_sales() == 2


def test_cancel_reaches_a_connection_that_has_outlived_its_serving_process(application):
    upgrade_gateway(application.cluster)
    application.start_lock_wait()
    application.send_cancel()
    assert read_error_codes(application.stream) == CANCELLED
