#!/usr/bin/env python3
"""Exits a release's wallets after the ledger's leader is destroyed: exit-after-failover.py RELEASE/nereid ./nereid GATEWAY_COUNT.

The release creates the network and the wallets. This build upgrades the network and adds copies of the ledger.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.request import urlopen

RELEASE, CURRENT, GATEWAY_COUNT = sys.argv[1:]
TIMEOUT_SECONDS = 180
directory = Path(tempfile.mkdtemp(prefix="nereid-failover-"))
cluster = directory / "cluster"
processes = []
nodes = {}


def run_command(program, *arguments):
    result = subprocess.run([program, *map(str, arguments), "--json"], stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0, (arguments, result.stdout)
    return json.loads(result.stdout)


def run_wallet(name, *arguments):
    return run_command(RELEASE, "wallet", *arguments, "-w", directory / name)


def wait_until(description, find_value):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := find_value()):
        assert time.monotonic() < deadline, f"timeout waiting for {description}"
        time.sleep(0.2)
    return value


def start_process(command):
    with open(directory / "processes.log", "a") as log:
        processes.append(subprocess.Popen(list(map(str, command)), stdout=log, stderr=log))
    return processes[-1].pid


def stop_processes():
    for process in processes:
        process.terminate()
        process.wait()


def restart_network(program, *options):
    stop_processes()
    manifest = cluster / "cluster.json"
    manifest.unlink(missing_ok=True)
    start_process([program, "dev", "--data-dir", cluster, *options])
    wait_until("the network", manifest.exists)
    nodes.update({node["name"]: node for node in json.loads(manifest.read_text())["nodes"] if node["role"] == "ledger"})


def read_status(name):
    try:
        return json.load(urlopen(nodes[name]["url"] + "/v1/status", timeout=2))
    except OSError:
        return {}


def wait_for_leader():
    return wait_until("a leader", lambda: next((name for name in nodes if read_status(name).get("leader")), None))


def destroy_copy(name):
    os.kill(nodes[name]["pid"], signal.SIGKILL)
    wait_until(f"the end of {name}", lambda: not read_status(name))
    shutil.rmtree(nodes[name]["data_dir"])
    print(f"destroyed the leader {name}; {wait_for_leader()} leads")


def restart_copy(name):
    nodes[name]["pid"] = start_process(nodes[name]["command"])
    wait_until(f"the catch-up of {name}", lambda: read_status(name).get("caught_up"))


def check_exit(name, expected):
    run_wallet(name, "exit", "--yes")
    paid = int(run_wallet(name, "exit-status", "--wait", "3m")["paid_total"])
    assert paid == expected, f"{name} was paid {paid}, expected {expected}"
    print(f"{name} was paid exactly {paid}")


try:
    restart_network(RELEASE, "--zones=1", "--gateways", GATEWAY_COUNT, "--block-interval=300ms", "--challenge-window=60")
    run_wallet("alice", "create", "--cluster", cluster / "cluster.json")
    bob = run_wallet("bob", "create", "--cluster", cluster / "cluster.json")["address"]
    run_wallet("alice", "deposit", "100")
    run_wallet("alice", "pay", bob, "30", "-r", "before-the-upgrade")
    restart_network(CURRENT)
    run_command(CURRENT, "operator", "add-ledger-copies", "127.0.0.1", "127.0.0.1", "--deployment", cluster)
    restart_network(CURRENT)
    while (leader := wait_for_leader()) != "ledger":
        destroy_copy(leader)
        restart_copy(leader)
    destroy_copy("ledger")
    if GATEWAY_COUNT != "0":
        check_exit("alice", 7_000)
    # Without gateways the wallets know only this copy. They find its replacement, which forwards to the leader.
    run_command(CURRENT, "operator", "replace", "ledger", "--peer-port=7410", "--http-port=7411", "--deployment", cluster)
    nodes["ledger"]["url"] = "http://127.0.0.1:7411"
    restart_copy("ledger")
    run_wallet("carol", "create", "--cluster", cluster / "cluster.json")
    run_wallet("carol", "deposit", "1")
    check_exit("bob", 3_000)
finally:
    stop_processes()
shutil.rmtree(directory)
