#!/usr/bin/env python3
"""Runs workloads/history.toml, and then times the feed, the archive's check and rebuilds of the index.

Needs Linux, curl, about 24 cores and 12 GB of disk space. It uses the ports from 7700.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path

WORKLOAD = Path(__file__).parent.parent / "workloads" / "history.toml"
API_URL = "http://127.0.0.1:7700"
HOSTS = '[[host]]\nname = "all"\naddress = "127.0.0.1"\ncores = {}\n'
TIMEOUT_S = 300


def wait_until(predicate, description):
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise SystemExit(f"timed out after {TIMEOUT_S} s: {description}")
        time.sleep(0.1)


@contextmanager
def run_process(arguments, log_path):
    with log_path.open("w") as log:
        process = subprocess.Popen(arguments, stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def read_metric(chain, node_name, metric):
    """Return the sum of the samples that start with `metric`; 0 if the node does not answer."""
    nodes = json.loads((chain / "topology.json").read_text())["nodes"]
    address = next(node["admin_address"] for node in nodes if node["name"] == node_name)
    try:
        lines = urllib.request.urlopen(f"http://{address}/metrics", timeout=5).read().decode()
    except OSError:
        return 0
    return sum(float(line.split()[-1]) for line in lines.splitlines() if line.startswith(metric))


def measure_feed(from_time_ms, entry_count):
    """Return the entries per second of a feed of all accounts."""
    body = json.dumps({"all_accounts": True, "from_time_ms": from_time_ms})
    command = ["curl", "-sSN", "--max-time", str(TIMEOUT_S), f"{API_URL}/v1/feed", "-d", body]
    start_time, count = time.monotonic(), 0
    # Python's own HTTP client is slower than the feed.
    with subprocess.Popen(command, stdout=subprocess.PIPE, pipesize=1 << 20) as curl:
        while count < entry_count:
            if not (chunk := curl.stdout.read(1 << 20)):
                raise SystemExit(f"the feed ended after {count} entries; expected {entry_count}")
            count += chunk.count(b'"payment_id"')
        curl.terminate()
    return round(count / (time.monotonic() - start_time))


def measure_archive_check(chain):
    """Return the highest rate over 3 s, in MB/s, at which the archiver checks blocks."""
    metric, samples = "rubicon_archiver_checked_bytes_total", []
    for _ in range(12):
        time.sleep(1)
        samples.append((time.monotonic(), read_metric(chain, "archiver-0", metric)))
    pairs = zip(samples, samples[3:])
    return round(max((new[1] - old[1]) / (new[0] - old[0]) for old, new in pairs) / 1e6)


def count_bytes(paths):
    return sum(file.stat().st_size for path in paths for file in path.rglob("*") if file.is_file())


def measure_rebuild(rubicon, chain, payment_count, partition_duration_s):
    """Index the archive from an empty directory. The time starts with the first indexed block."""
    node = chain / "nodes" / "indexer-0"
    shutil.rmtree(node / "data")
    config = node / "rebuild.toml"
    settings = (node / "config.toml").read_text()
    config.write_text(f"partition_duration_s = {partition_duration_s}\n{settings}")

    def read(metric):
        return read_metric(chain, "indexer-0", f"rubicon_indexer_{metric}")

    command = [rubicon, "indexer", "--config", config]
    with run_process(command, node / "rebuild.log") as process:
        wait_until(lambda: read("master_height"), "the first master block")
        start_time = time.monotonic()
        wait_until(lambda: read("payments_total") >= payment_count, "the rebuild")
        duration_s = time.monotonic() - start_time
        ticks = Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]
        status = Path(f"/proc/{process.pid}/status").read_text()
    # A start deletes the output of an interrupted compaction.
    with run_process(command, node / "rebuild.log"):
        wait_until(lambda: read("master_height"), "the restart")
        trees = [path for path in node.glob("data/index/0/*") if "balances" not in path.name]
        index_bytes = count_bytes(trees)
    cpu_s = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
    return {
        "payments_per_s": round(payment_count / duration_s),
        "cpu_us": round(1e6 * cpu_s / payment_count, 1),
        "bytes": round(index_bytes / payment_count, 1),
        "peak_mib": int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10,
    }


def measure_chain(rubicon, directory, bench_flags):
    chain, hosts, log = directory / "chain", directory / "hosts.toml", directory / "host.log"
    hosts.write_text(HOSTS.format(os.cpu_count()))
    genesis = [rubicon, "genesis", "--hosts", hosts, "--output", chain, "--workload", WORKLOAD]
    subprocess.run([*genesis, "--archivers", "1"], check=True, stdout=subprocess.DEVNULL)
    for config in chain.glob("nodes/*/config.toml"):
        settings = re.sub(r"disk_budget_mib = \d+\n", "", config.read_text())
        config.write_text(f"disk_budget_mib = 256\n{settings}")
    host, report = [rubicon, "host", chain, "--name", "all"], {}
    with run_process(host, log):
        wait_until(lambda: re.search("^ready", log.read_text(), re.M), "the chain's start")
        report_path = directory / "report.json"
        bench = [rubicon, "bench", WORKLOAD, "--api", API_URL, "--report", report_path]
        bench += ["--audit-signature-interval", "256", *bench_flags]
        subprocess.run(bench, check=True, stdout=subprocess.DEVNULL)
        end_time_ms = int(time.time() * 1000)
        phase = json.loads(report_path.read_text())["phases"][0]
        count, duration_s = phase["classes"]["retail"]["settled"], phase["duration_s"]
        recent_time_ms = end_time_ms - int(duration_s * 1000 / 3)
        report["payments"] = count
        report["recent_feed_per_s"] = measure_feed(recent_time_ms, count // 3)
        report["pruned_feed_per_s"] = measure_feed(0, count // 3)
        report["archive_growth_mb_s"] = round(count_bytes(chain.rglob("archive")) / duration_s / 1e6)
    with run_process(host, log):
        report["archive_check_mb_s"] = measure_archive_check(chain)
    report["one_partition"] = measure_rebuild(rubicon, chain, count, 86_400)
    report["five_partitions"] = measure_rebuild(rubicon, chain, count, int(duration_s / 4))
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rubicon", type=Path, help="the executable; other flags go to `bench`")
    arguments, bench_flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure_chain(arguments.rubicon, Path(directory), bench_flags)))


if __name__ == "__main__":
    main()
