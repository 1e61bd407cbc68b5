"""A cluster in which the bucket `clips` is being rebuilt from store-4 after a forced recovery."""
import contextlib, os, signal, subprocess, time
from cluster import Cluster, Server, wait_until

OBJECT_COUNT = 40


@contextlib.contextmanager
def start_rebuild():
    """Yield the cluster. store-1 to store-4 run, and store-5 and store-6 are destroyed. `--bandwidth` stands for a large bucket."""
    with Cluster([Server(number, "abc"[number - 1]) for number in range(1, 4)]) as cluster:
        for number in (4, 5, 6):
            cluster.add_server(Server(number, "abc"[number - 4]))
        cluster.run_checked("bucket", "create", "clips", "--nodes", "store-4,store-5,store-6")
        cluster.put_objects("store-1", "clips", OBJECT_COUNT, size=200_000)
        if not wait_until(lambda: cluster.run_checked("bucket", "verify", "clips")):
            raise RuntimeError("the copies of clips do not match")
        cluster.run_checked("cluster", "limits", "--bandwidth", "100KiB")
        time.sleep(3)
        for server_id in ("store-5", "store-6"):
            cluster.stop_server(server_id, signal.SIGKILL)
        command = subprocess.Popen([cluster.binary, "--cluster", cluster.cluster_file, "bucket", "force-recover", "clips", "--destroyed", "store-5,store-6", "--yes"],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        is_rebuilding = wait_until(lambda: cluster.get_json("bucket", "show", "clips")["health"] == "moving")
        time.sleep(2)
        command.terminate()  # This only ends the wait.
        command.wait()
        if not is_rebuilding:
            raise RuntimeError("the rebuild of clips has not begun")
        yield cluster


def copy_data_directory(cluster, server_id):
    """Replace the directory of the stopped server by a complete copy."""
    directory = cluster.get_data_directory(server_id)
    os.rename(directory, directory + ".old")
    subprocess.run(["cp", "-a", directory + ".old", directory], check=True)


def wait_for_reads(cluster, timeout):
    return wait_until(lambda: cluster.send_s3("store-1", "GET", "/clips/key-00000")[0] == 200, timeout, 1)
