"""A proxy in front of one etcd member of a NetworkedCluster, which makes it slow or stale."""

import json
import ssl
import threading
import time
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from holdfast_tools.cluster import create_http_connection
from networked_cluster import ETCD_CLIENT_PORT, ETCD_MEMBERS

PROXY_PORT = 12379
UPSTREAM_TIMEOUT_S = 10


class RequestHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        proxy = self.server
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        headers = {name: value for name, value in self.headers.items() if name.startswith("Grpc")}
        is_stale_read = proxy.is_stale and self.path == "/v3/kv/range"
        if is_stale_read:
            body["serializable"], headers = True, {}
        time.sleep(proxy.delay_s)
        upstream = create_http_connection(
            proxy.upstream_address, proxy.tls_directory, UPSTREAM_TIMEOUT_S
        )
        with suppress(OSError), closing(upstream):
            upstream.request("POST", self.path, json.dumps(body), headers)
            response = upstream.getresponse()
            content = response.read()
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)
            if is_stale_read and response.status == 200:
                proxy.stale_read_count += 1

    def log_message(self, *arguments):
        pass


class EtcdProxy(ThreadingHTTPServer):
    # Precedes each request, which is forwarded even if its client has given up by then.
    delay_s = 0
    # Reads come from the member's own store, even if it has lost contact with its leader.
    is_stale = False
    stale_read_count = 0

    def __init__(self, host, upstream_address, tls_directory):
        super().__init__((host, PROXY_PORT), RequestHandler)
        self.upstream_address = upstream_address
        self.tls_directory = tls_directory
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls_context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")

    def finish_request(self, request, client_address):
        """Runs on the connection's own thread, so that a handshake delays no other connection."""
        with suppress(OSError), self.tls_context.wrap_socket(request, server_side=True) as stream:
            super().finish_request(stream, client_address)

    def server_bind(self):
        """The inherited method also resolves the address, and the hosts have no resolver."""
        self.socket.bind(self.server_address)


@contextmanager
def run_etcd_proxy(cluster, member):
    """Only the processes that start later use the proxy."""
    host = cluster.network.get_address(member)
    with cluster.network.enter_host(member):
        tls_directory = cluster.directory / f"secrets/tls/etcd-{member}"
        proxy = EtcdProxy(host, cluster.get_address(member, ETCD_CLIENT_PORT), tls_directory)
        threading.Thread(target=proxy.serve_forever, args=[0.02], daemon=True).start()
    cluster.etcd_endpoints[ETCD_MEMBERS.index(member)] = f"{host}:{PROXY_PORT}"
    with proxy:
        try:
            yield proxy
        finally:
            proxy.shutdown()
