#!/usr/bin/env python3
"""Upgrades a release's network under that release's load: upgrade-under-load.py RELEASE/nereid ./nereid DIRECTORY BENCH_OPTION...

The release creates the network, two wallets and the load. This build then runs `operator upgrade`, and under
more load `operator restart`. DIRECTORY must be new, and keeps the logs and the benchmark's reports.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

RELEASE, CURRENT, directory = (Path(path).resolve() for path in sys.argv[1:4])
BENCH_OPTIONS = sys.argv[4:]
TIMEOUT_SECONDS = 600
PROCESSES = [f"{role}-{index}" for role in ("server", "watchtower") for index in range(3)] + ["ledger", "gateway-0", "gateway-1"]
CLUSTER = "--cluster=deployment/client.json"

# Stands in for systemctl. Its arguments are the program and the process.
RESTART_SCRIPT = """
if [ -e "$2.pid" ]; then
  kill "$(cat "$2.pid")"
  while [ -e "/proc/$(cat "$2.pid")/cwd" ]; do sleep 0.05; done
fi
setsid "$1" node --config "deployment/nodes/$2" --data-dir "data/$2" >>"$2.log" 2>&1 </dev/null &
echo $! >"$2.pid"
"""


def run_command(program, *arguments):
    result = subprocess.run([program, *arguments, "--json"], stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0, (arguments, result.stdout)
    return json.loads(result.stdout)


def wait_until(description, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout waiting for {description}"
        time.sleep(1)


def create_network():
    machines = [{"host": f"127.0.0.{index}"} for index in range(1, 10)]
    topology = {
        "name": "upgrade", "currency": {"code": "EUR", "decimals": 2}, "treasury_balance": 10**15, "bond": 10**10,
        "https_on_loopback": True, "zone_count": 6,
        "ledger": machines[0], "servers": machines[1:4], "watchtowers": machines[4:7], "gateways": machines[7:],
    }
    Path("topology.json").write_text(json.dumps(topology))
    Path("restart.sh").write_text(RESTART_SCRIPT)
    run_command(RELEASE, "init")
    for name in PROCESSES:
        subprocess.run(["sh", "restart.sh", RELEASE, name], check=True)
    wait_until("the network", lambda: subprocess.run([RELEASE, "status", CLUSTER], capture_output=True).returncode == 0)


def run_under_load(procedure, seconds, *options):
    """Returns the benchmark's report. The benchmark checks every receipt and balance."""
    log = Path(procedure + "-bench.log")
    with log.open("w") as output:
        bench = subprocess.Popen(
            [RELEASE, "bench", "--client=deployment/client.json", "--treasury-key=deployment/operator/treasury.key",
             f"--seconds={seconds}", f"--report={procedure}.json", *BENCH_OPTIONS], stdout=output, stderr=output)
    try:
        wait_until("the load", lambda: "\nload " in log.read_text() or bench.poll() is not None)
        time.sleep(10)
        start = time.monotonic()
        run_command(CURRENT, "operator", procedure, "--deployment=deployment", f'--command=sh restart.sh {CURRENT} "$NODE"', *options)
        duration = time.monotonic() - start
        bench.wait()
    finally:
        bench.kill()
    print(f"{log.read_text()}operator {procedure} took {duration:.0f} s", flush=True)
    assert duration + 20 < seconds, f"the load of {seconds} s ended before the procedure"
    return json.loads(Path(procedure + ".json").read_text())


def pay_and_verify(payee, reference):
    result = run_command(RELEASE, "wallet", "pay", "-w", "alice", payee, "10", "-r", reference, f"--receipt={reference}.json")
    for program in (RELEASE, CURRENT):
        run_command(program, "receipt", "verify", f"{reference}.json", CLUSTER)
    return result


directory.mkdir()
os.chdir(directory)
os.environ["NEREID_PASSPHRASE"] = "protects nothing"
try:
    create_network()
    run_command(RELEASE, "wallet", "create", "-w", "alice", "--zone=0", CLUSTER)
    shop = run_command(RELEASE, "wallet", "create", "-w", "shop", "--zone=1", CLUSTER)["address"]
    run_command(RELEASE, "wallet", "deposit", "-w", "alice", "100", "--from=deployment/operator/treasury.key")
    pay_and_verify(shop, "before")

    upgrade = run_under_load("upgrade", 120, f'--prepare-command={CURRENT} node --prepare --config "deployment/nodes/$NODE"')
    pay_and_verify(shop, "after")
    pay_and_verify(shop, "before")
    balance = int(run_command(RELEASE, "wallet", "balance", "-w", "shop")["balance"])
    assert balance == 2_000, f"shop has {balance}, expected 2000"
    for program in (RELEASE, CURRENT):
        run_command(program, "audit", "--fresh", CLUSTER)
    print("The release's wallets paid and verified", flush=True)

    restart = run_under_load("restart", 200)
    assert not upgrade["violations"] + restart["violations"], upgrade["violations"] + restart["violations"]
    assert restart["final"] == restart["offered"], f"{restart['final']} of {restart['offered']} were final in the rolling restart"
finally:
    for pid_file in Path().glob("*.pid"):
        subprocess.run(["kill", pid_file.read_text().strip()])
