"""The next serving process keeps what the former one had, also in unusual circumstances."""

import ctypes
import fcntl
import os
import secrets
import select
import shutil
import signal
import socket
import struct
import termios
import time
from pathlib import Path

import psycopg
import pytest
from distributed_database import make_cluster_options
from gateway_tools import (
    crash_gateway,
    expect_log_line,
    get_supervisor,
    read_error_codes,
    read_messages,
    run_further_gateway,
    set_gateway_options,
    take_socket,
    upgrade_gateway,
)
from holdfast_tools.cluster import HOLDFAST_PROGRAM, find_serving_process, run_holdfast, wait_until
from node_tools import kill_nodes, list_all_nodes
from postgres_messages import encode_message
from postgres_tools import query_value
from psycopg import pq

SO_ATTACH_FILTER = 26

each_replacement = pytest.mark.parametrize("replace_process", [crash_gateway, upgrade_gateway])


@pytest.fixture(params=["pair", "database"])
def any_cluster(request, create_cluster):
    options = make_cluster_options(2) if request.param == "database" else {}
    return create_cluster(**options, spares=0)


def open_transaction(cluster, **parameters):
    connection = cluster.open_connection(sslmode="disable", **parameters)
    connection.execute("BEGIN; SELECT pg_advisory_xact_lock_shared(1)")
    return connection


def wait_for_exit(process_id):
    path = Path(f"/proc/{process_id}/status")

    def has_exited():
        try:
            return "\nState:\tZ" in path.read_text()
        except OSError:
            return True

    wait_until(has_exited)


def upgrade_and_wait(cluster):
    former_process = find_serving_process(get_supervisor(cluster))
    upgrade_gateway(cluster)
    wait_for_exit(former_process)


def continue_login(login, last_status):
    while login.status != last_status:
        state = login.connect_poll()
        assert state != pq.PollingStatus.FAILED, login.error_message
        if state == pq.PollingStatus.READING and login.status != last_status:
            select.select([login.socket], [], [], 30)


@pytest.mark.parametrize("status", [pq.ConnStatus.MADE, pq.ConnStatus.AWAITING_RESPONSE])
def test_login_that_spans_two_upgrades_passes_to_the_last_process(any_cluster, status):
    former_process = find_serving_process(get_supervisor(any_cluster))
    login = pq.PGconn.connect_start(
        f"{any_cluster.uri}?sslmode=disable&gssencmode=disable".encode()
    )
    continue_login(login, status)
    for _ in range(2):
        upgrade_gateway(any_cluster)
    continue_login(login, pq.ConnStatus.OK)
    assert login.exec_(b"SET application_name = 'kept'").status == pq.ExecStatus.COMMAND_OK
    wait_for_exit(former_process)
    crash_gateway(any_cluster)
    assert login.exec_(b"SHOW application_name").get_value(0, 0) == b"kept"


def start_login_beyond_the_drain_timeout(cluster):
    """Return a login in progress, and the former serving process, past its drain_timeout."""
    set_gateway_options(cluster, drain_timeout='"100ms"')
    upgrade_and_wait(cluster)
    former_process = find_serving_process(get_supervisor(cluster))
    login = pq.PGconn.connect_start(f"{cluster.uri}?sslmode=disable&gssencmode=disable".encode())
    continue_login(login, pq.ConnStatus.AWAITING_RESPONSE)
    assert select.select([login.socket], [], [], 30)[0]
    upgrade_gateway(cluster)
    time.sleep(1.5)
    return login, former_process


def test_login_outlasts_the_drain_timeout_of_an_upgrade(cluster):
    login, former_process = start_login_beyond_the_drain_timeout(cluster)
    continue_login(login, pq.ConnStatus.OK)
    assert login.exec_(b"SELECT 1").status == pq.ExecStatus.TUPLES_OK
    wait_for_exit(former_process)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_login_in_a_former_process_does_not_delay_a_stop(cluster, signal_number):
    login, _ = start_login_beyond_the_drain_timeout(cluster)
    supervisor = get_supervisor(cluster)
    os.kill(supervisor, signal_number)
    wait_for_exit(supervisor)
    login.finish()


def test_large_request_outlasts_the_drain_timeout_of_an_upgrade(any_cluster):
    set_gateway_options(any_cluster, memory_limit='"16MB"', drain_timeout='"100ms"')
    upgrade_and_wait(any_cluster)
    holder = any_cluster.open_connection(sslmode="disable")
    holder.execute("SELECT pg_advisory_lock(2)")
    with take_socket(open_transaction(any_cluster)) as application:
        application.sendall(
            encode_message(b"Q", "SELECT pg_advisory_lock(2) -- " + "x" * 6_000_000)
        )
        time.sleep(1)
        upgrade_gateway(any_cluster)
        time.sleep(1.5)
        holder.close()
        stream = application.makefile("rb")
        assert read_error_codes(stream) == []
        application.sendall(encode_message(b"Q", "COMMIT"))
        assert read_error_codes(stream) == []


def test_upgrade_keeps_a_connection_whose_input_exceeds_the_shared_memory(any_cluster):
    set_gateway_options(any_cluster, memory_limit='"16MB"')
    upgrade_and_wait(any_cluster)
    request = encode_message(b"Q", "SELECT 1 -- " + "x" * 12_000_000)
    with take_socket(open_transaction(any_cluster)) as application:
        application.sendall(request[:-1])
        upgrade_and_wait(any_cluster)
        application.sendall(request[-1:])
        stream = application.makefile("rb")
        assert read_error_codes(stream) == []
        crash_gateway(any_cluster)
        application.sendall(encode_message(b"Q", "COMMIT"))
        assert read_error_codes(stream) == []


def test_connection_survives_crashes_again_after_a_shortage_of_shared_memory(any_cluster):
    set_gateway_options(any_cluster, memory_limit='"16MB"', threads=1)
    upgrade_and_wait(any_cluster)
    connection = open_transaction(any_cluster)
    connection.execute("SELECT 1 -- " + "x" * 5_000_000)
    crash_gateway(any_cluster)
    connection.execute("COMMIT")


@pytest.mark.parametrize("option", ["listen_address", "socket_directory"])
def test_upgrade_to_an_unavailable_address_is_refused(cluster, option):
    connection = open_transaction(cluster)
    supervisor = get_supervisor(cluster)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        values = {
            "listen_address": f'"127.0.0.1:{listener.getsockname()[1]}"',
            "socket_directory": f'"{cluster.directory}/cluster.json/sockets"',
        }
        set_gateway_options(cluster, **{option: values[option]})
        with expect_log_line(cluster, "it rejects the options"):
            os.kill(supervisor, signal.SIGUSR2)
    connection.execute("COMMIT")
    cluster.open_connection().close()


def test_crash_keeps_connections_while_the_socket_directory_is_unusable(cluster):
    directory = cluster.directory / "sockets"
    set_gateway_options(cluster, socket_directory=f'"{directory}"')
    upgrade_and_wait(cluster)
    connection = open_transaction(cluster)
    shutil.rmtree(directory)
    directory.touch()
    crash_gateway(cluster)
    connection.execute("COMMIT")
    with expect_log_line(cluster, "is available again"):
        directory.unlink()
    cluster.open_connection(host=str(directory)).close()


def test_crash_keeps_the_reloaded_secret_although_the_configuration_is_invalid(cluster):
    connection, supervisor = open_transaction(cluster), get_supervisor(cluster)
    nodes = [*cluster.fetch_pair().nodes, *cluster.list_arbiters()]
    path = cluster.directory / "secrets/cluster_secret"
    old_secret, new_secret = path.read_text().strip(), secrets.token_hex(32)
    steps = [[old_secret, new_secret], [new_secret, old_secret], [new_secret]]
    for reload_count, values in enumerate(steps, start=1):
        path.write_text("\n".join(values))
        with expect_log_line(cluster, "reloaded"):
            os.kill(supervisor, signal.SIGHUP)
        for node in nodes:
            node.send_signal(signal.SIGHUP)
            log_path = cluster.get_log_path(node)
            wait_until(lambda: log_path.read_text().count("reloaded") == reload_count)
    set_gateway_options(cluster, unknown_option=1)
    crash_gateway(cluster, supervisor)
    connection.execute("COMMIT")


def test_crash_keeps_the_loaded_certificate_although_its_files_are_invalid(create_cluster):
    cluster = create_cluster(has_tls=True)
    connection, supervisor = open_transaction(cluster), get_supervisor(cluster)
    (cluster.get_tls_directory("gateway") / "tls.key").write_text("invalid")
    crash_gateway(cluster, supervisor)
    connection.execute("COMMIT")
    cluster.open_connection(sslmode="require").close()


@each_replacement
def test_outdated_cache_file_closes_no_connection(cluster, replace_process):
    cache_path = cluster.directory / "cache/directory"
    cache_path.parent.mkdir()
    set_gateway_options(cluster, directory_cache_file=f'"{cache_path}"')
    upgrade_and_wait(cluster)
    outdated_text = wait_until(lambda: cache_path.exists() and cache_path.read_text())
    cluster_option = f"--data-dir={cluster.directory}"
    moved_path = cache_path.parent.rename(cluster.directory / "moved")
    cache_path.parent.touch()
    with expect_log_line(cluster, str(cache_path.parent)):
        run_holdfast("pair", "rename", "pair1", "trains", cluster_option).check_returncode()
    cache_path.parent.unlink()
    moved_path.rename(cache_path.parent)
    wait_until(lambda: "trains" in cache_path.read_text())

    connection = open_transaction(cluster, dbname="trains")
    cache_path.write_text(outdated_text)
    replace_process(cluster)
    wait_until(lambda: "trains" in cache_path.read_text())
    connection.execute("COMMIT")


def test_sigterm_during_an_upgrade_drains_the_connections(cluster):
    busy, idle = open_transaction(cluster), cluster.open_connection()
    supervisor = get_supervisor(cluster)
    # The supervisor waits for the paused process, so the next one starts with a pending SIGTERM.
    os.kill(find_serving_process(supervisor), signal.SIGSTOP)
    with expect_log_line(cluster, "upgrading to"):
        os.kill(supervisor, signal.SIGUSR2)
    os.kill(supervisor, signal.SIGTERM)
    assert select.select([idle.fileno()], [], [], 30)[0]
    with pytest.raises(psycopg.OperationalError, match="shutting down"):
        idle.execute("SELECT 1")
    busy.execute("COMMIT")
    wait_for_exit(supervisor)


@each_replacement
def test_stopping_gateway_leaves_the_unix_socket_of_its_successor(cluster, replace_process):
    predecessor = get_supervisor(cluster)
    with run_further_gateway(cluster):
        replace_process(cluster, predecessor)
        os.kill(predecessor, signal.SIGTERM)
        wait_for_exit(predecessor)
        cluster.open_connection(host=str(cluster.directory / "run/gateway1")).close()


@pytest.mark.parametrize("link_name", ["holdfast", "current"])
def test_upgrade_follows_a_changed_symbolic_link(cluster, tmp_path, link_name):
    link_path = tmp_path / link_name
    program = link_path if link_name == "holdfast" else link_path / "holdfast"
    installed_path = tmp_path / "release/holdfast"
    installed_path.parent.mkdir()
    shutil.copy(HOLDFAST_PROGRAM, installed_path)

    def set_link(path):
        link_path.unlink(missing_ok=True)
        link_path.symlink_to(path if link_name == "holdfast" else path.parent)

    set_link(installed_path)
    with run_further_gateway(cluster, program=program) as supervisor:
        for path in [Path(HOLDFAST_PROGRAM), installed_path]:
            set_link(path)
            upgrade_gateway(cluster, supervisor)
            assert path.samefile(f"/proc/{supervisor}/exe")
    installed_path.unlink()


@pytest.mark.long_running
def test_vanished_host_loses_its_session_after_an_upgrade(cluster):
    observer = cluster.open_connection()
    observer.execute("SELECT pg_advisory_lock(2)")
    with take_socket(open_transaction(cluster)) as application:
        application.sendall(encode_message(b"Q", "SELECT pg_advisory_lock(2)"))
        cluster.wait_for_lock_waiters(1)
        # A host that retransmits an unacknowledged query has not vanished.
        wait_until(lambda: fcntl.ioctl(application, termios.TIOCOUTQ, bytes(4)) == bytes(4))
        drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
        program = struct.pack("HP", 1, ctypes.addressof(drop_all))
        application.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        observer.execute("SELECT pg_advisory_unlock(2)")
        upgrade_and_wait(cluster)
        wait_until(lambda: query_value(observer, "SELECT pg_try_advisory_lock(1)"), timeout_s=80)


@each_replacement
def test_messages_before_terminate_run_after_the_socket_has_closed(any_cluster, replace_process):
    observer = any_cluster.open_connection(sslmode="disable")
    observer.execute("CREATE TABLE sales (id int PRIMARY KEY)")
    connection = open_transaction(any_cluster)
    connection.execute("INSERT INTO sales VALUES (1)")
    with take_socket(connection) as application:
        # Each request takes less than the timeout of a closed socket, and all outlast the crash.
        application.sendall(
            encode_message(b"Q", "SELECT pg_sleep(0.05)") * 40
            + encode_message(b"Q", "COMMIT")
            + encode_message(b"X")
        )
    time.sleep(0.2)
    replace_process(any_cluster)
    observer.execute("SELECT pg_advisory_xact_lock(1)")
    assert query_value(observer, "SELECT count(*) FROM sales") == 1


@each_replacement
def test_idle_listener_learns_of_a_session_that_was_lost_meanwhile(any_cluster, replace_process):
    listener = any_cluster.open_connection(sslmode="disable")
    listener.execute("LISTEN sales")
    any_cluster.open_connection().execute("NOTIFY sales")
    assert select.select([listener], [], [], 30)[0]
    listener.execute("SELECT 1")
    kill_nodes(any_cluster, list_all_nodes(any_cluster))
    replace_process(any_cluster)
    any_cluster.start_processes()
    assert select.select([listener], [], [], 20)[0]
    with pytest.raises(psycopg.OperationalError):
        listener.execute("SELECT 1")


@pytest.mark.parametrize("has_flush", [False, True])
def test_listener_is_idle_after_a_close_without_sync(any_cluster, has_flush):
    listener = any_cluster.open_connection(sslmode="disable")
    listener.execute("LISTEN sales")
    with take_socket(listener) as application:
        application.settimeout(20)
        messages = read_messages(application.makefile("rb"))
        application.sendall(encode_message(b"C", "Sunused") + encode_message(b"H") * has_flush)
        if has_flush:
            assert next(messages)[0] == b"3"
        any_cluster.open_connection().execute("NOTIFY sales")
        assert next(messages)[0] == b"A"
        application.sendall(encode_message(b"S"))
        expected_types = [b"Z"] if has_flush else [b"3", b"Z"]
        assert [next(messages)[0] for _ in expected_types] == expected_types
