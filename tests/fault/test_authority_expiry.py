"""The expiry that a process reports includes that of its certificate's authority."""

import subprocess
import time

from holdfast_tools.cluster import wait_until

DAY_S = 24 * 3600


def test_authority_that_expires_first_is_reported(create_cluster):
    cluster = create_cluster(spares=0, has_tls=True)
    cluster.stop_processes()
    directory = cluster.directory / "secrets/tls"
    for path in directory.glob("authorities/*.crt"):
        arguments = ["openssl", "x509", "-in", path, "-key", path.with_suffix(".key"), "-days", "9"]
        shortened = subprocess.check_output(arguments, text=True)
        for bundle in directory.glob("*/ca.crt"):
            bundle.write_text(bundle.read_text().replace(path.read_text(), shortened))
    cluster.start_processes()
    primary = cluster.find_node("primary")
    assert round((primary.fetch_status()["certificate_expiry_time"] - time.time()) / DAY_S) == 9
    wait_until(lambda: "of this process expires" in cluster.get_log_path(primary).read_text())
