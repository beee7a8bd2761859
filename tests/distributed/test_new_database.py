"""A gateway accepts a database's name as soon as its creation has ended."""

import os
import signal
from contextlib import contextmanager
from threading import Timer

import psycopg
from holdfast_tools.cluster import find_serving_process, run_holdfast


@contextmanager
def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def test_login_waits_for_a_gateway_that_is_behind(create_cluster):
    cluster = create_cluster(spares=0, buffer_pool="64MB")
    status = cluster.fetch_status()
    etcd_pid = status["etcd"]["pid"]
    password_option = f"--password-file={cluster.directory / 'secrets/password'}"
    uri = status["pairs"][0]["uri"]
    with pause_process(find_serving_process(status["gateways"][0]["pid"])):
        arguments = ["database", "create", "rail", "--pairs=pair1", password_option]
        run_holdfast(*arguments, "--data-dir", cluster.directory).check_returncode()
        os.kill(etcd_pid, signal.SIGSTOP)
    # The gateway's next read of the directory takes as long as on a busy machine.
    resumption = Timer(5, os.kill, [etcd_pid, signal.SIGCONT])
    resumption.start()
    try:
        psycopg.connect(uri, dbname="rail").close()
    finally:
        resumption.cancel()
        os.kill(etcd_pid, signal.SIGCONT)
