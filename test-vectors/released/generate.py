#!/usr/bin/env python3
"""Writes one fixture with a released build: generate.py LAUNCHER SCENARIO [ARCHIVE_NAME]. See README.md."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import zipfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

# Low thresholds, so that a few payments leave snapshots, several segments and index files.
NODE_SETTINGS = {
    "zone": {"zone": {"snapshots": {"log_entry_count": 20, "min_log_bytes": 16384}, "entries_per_upload": 30}},
    "watchtower": {"store": {"flush_records": 16, "segment_bytes": 32768, "local_segments": 2}},
}
WALLET_ZONES = {"alice": 0, "bob": 0, "shop": 1, "vault": 1}
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PAYOUT_COUNT = 40
# Enough for a block with an outline, and for a pack in the payer's store.
BULK_PAYOUT_COUNT = 150
LAYOUT_OPTIONS = {"groups": " --zones 4 --servers 3", "gateways": " --zones 8 --servers 6 --gateways 2"}
PENDING_EXIT_CODE = 3

# The clock is set back, so that the certificates have expired for every later reader.
launcher = ["faketime", "-m", "-f", "-450d", str(Path(sys.argv[1]).resolve())]
os.environ.update(FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1", LC_ALL="C.UTF-8")
scenario = sys.argv[2]
repeatable_commands: list[str] = []


def run_command(command_line: str, expected_exit_code: int = 0) -> Any:
    """Runs the CLI. An argument @NAME is a path in the fixture, which is the working directory."""
    arguments = [word.removeprefix("@") for word in command_line.split()]
    result = subprocess.run([*launcher, *arguments, "--json"], capture_output=True, text=True, check=False)
    if result.returncode != expected_exit_code:
        raise RuntimeError(f"'{command_line}' exited with {result.returncode}: {result.stdout}{result.stderr}")
    return json.loads(result.stdout)


def run_repeatable(command_line: str) -> None:
    """Runs a command that must move no money when a later build repeats it."""
    run_command(command_line)
    repeatable_commands.append(command_line)


def format_wallet(name: str) -> str:
    return f"-w @wallets/{name}" + (" --passphrase-file @passphrase" if name == "vault" else "")


@contextmanager
def run_server(command_line: str, ready_text: str) -> Iterator[None]:
    with subprocess.Popen([*launcher, *command_line.split()], stdout=subprocess.PIPE, text=True, process_group=0) as process:
        try:
            next(line for line in process.stdout or [] if ready_text in line)
            yield
        finally:
            os.killpg(process.pid, signal.SIGTERM)
            process.communicate()


@contextmanager
def run_cluster() -> Iterator[list[dict[str, Any]]]:
    interval_millis = {"sealed-zone": 50, "delivery": 50, "gateways": 1000}.get(scenario, 200)
    options = f"dev --data-dir cluster --block-interval {interval_millis}ms --challenge-window {max(60, 20_000 // interval_millis)}"
    options += LAYOUT_OPTIONS.get(scenario, "")
    with run_server(options, "Ready"):
        yield json.loads(Path("cluster/cluster.json").read_text())["nodes"]


def write_history() -> dict[str, str]:
    """Creates the wallets and the payments that every scenario has, and returns the addresses."""
    Path("passphrase").write_text("correct horse\n")
    addresses = {}
    for name, zone in WALLET_ZONES.items():
        network = "client.json" if name == "vault" else "cluster.json"
        created = run_command(f"wallet create {format_wallet(name)} --zone {zone} --cluster @cluster/{network}")
        addresses[name] = created["address"]
    alice, bob, shop, vault = map(format_wallet, WALLET_ZONES)
    run_repeatable(f"wallet deposit {alice} 100 -r first --from @cluster/operator/treasury.key")
    run_repeatable(f"wallet deposit {vault} 50 -r first --from @cluster/operator/treasury.key")
    for wallet, payee, amount, reference in [
        (alice, "shop", "12.50", "order-1"),
        (alice, "bob", "20", "Miete-März"),
        (bob, "shop", "3", "order-2"),
        (vault, "shop", "7", "000451"),
    ]:
        payment = f"wallet pay {wallet} {addresses[payee]} {amount} -r {reference}"
        run_command(f"{payment} --receipt @receipts/{len(repeatable_commands)}.json")
        repeatable_commands.append(payment)
    run_command(f"wallet refund {shop} -r order-1 2.50 --key cup")
    repeatable_commands.append(f"wallet refund {shop} -r order-1 2.50 --key cup")
    payees = [addresses["bob"], addresses["shop"], addresses["vault"]]
    rows = [f"{payees[row % 3]},0.{row + 10}" for row in range(PAYOUT_COUNT)]
    Path("payouts.csv").write_text("\n".join(["recipient,amount", *rows, ""]))
    run_repeatable(f"wallet payouts {alice} @payouts.csv --batch january")
    run_command(f"wallet withdraw {shop} 4")
    run_command(f"wallet watch {shop} --from 3 --count 1")
    run_command(f"wallet export {vault} --key @exports/key.json --evidence @exports/evidence.json")
    run_command("audit --cluster @cluster/cluster.json --fresh --output @audits/paid.json")
    return addresses


def kill_nodes(nodes: list[dict[str, Any]]) -> None:
    for pid in {node["pid"] for node in nodes}:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def pay_into_stopped_zone(nodes: list[dict[str, Any]], recipient: str) -> str:
    payment = f"wallet pay {format_wallet('alice')} {recipient} 9 -r stranded"
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_command, f"{payment} --timeout 5s", PENDING_EXIT_CODE)
        # The wallet stores a transfer before it sends it. An earlier kill would get it refused.
        while not any(b"stranded" in path.read_bytes() for path in Path("wallets/alice/store").rglob("*") if path.is_file()):
            time.sleep(0.001)
        kill_nodes([node for node in nodes if node.get("zone") == 1])
        result.result()
    return payment


def read_wallet(name: str) -> dict[str, Any]:
    history = run_command(f"wallet history {format_wallet(name)} --limit 1000")["entries"]
    return {"balance": run_command(f"wallet balance {format_wallet(name)}")["balance"], "history": history}


def wait_for_ledger_snapshot() -> None:
    """The ledger writes its first snapshot after 2,000 blocks."""
    while not any(Path("cluster/data/ledger").rglob("*snapshot*")):
        time.sleep(1)


def start_exit(name: str) -> None:
    run_command(f"wallet exit --yes {format_wallet(name)}")
    while run_command(f"wallet exit-status {format_wallet(name)}")["phase"] != "challenge_window":
        time.sleep(0.2)


def write_merchant_history(name: str, database_url: str | None, recipient: str) -> dict[str, Any]:
    """Runs a merchant server, and returns its API key, its requests, and its answers to reads."""
    options = format_wallet(name) + (f" --database jdbc:{database_url}" if database_url else "")
    run_command(f"wallet create {format_wallet(name)} --zone 0 --cluster @cluster/cluster.json")
    key = run_command(f"merchant create-key {options} web --scopes invoice,refund,payout,read --daily-limit 500")["secret"]
    requests: list[dict[str, Any]] = []

    def call_api(path: str, body: Any = None) -> Any:
        headers = {"Authorization": f"Bearer {key}", "Idempotency-Key": "first"}
        request = Request(f"http://127.0.0.1:7390/v1/{path}", body and json.dumps(body).encode(), headers)
        if body:
            requests.append({"path": path, "body": body})
        with urlopen(request) as response:
            return json.load(response)

    def wait_for_event(event_type: str) -> None:
        while all(event["type"] != event_type for event in call_api("events")["events"]):
            time.sleep(0.2)

    with run_server(f"merchant serve {options.replace('@', '')}", "http://127.0.0.1:7390"):
        invoice = call_api("invoices", {"reference": "tea", "amount": 500})
        run_command(f"wallet pay {format_wallet('alice')} {invoice['uri']} 5")
        wait_for_event("invoice_paid")
        refund = call_api("refunds", {"payment_sequence": 1, "amount": 100})
        payout = call_api("payouts", {"rows": [{"recipient": recipient, "amount": 50, "reference": "wages"}]})
        wait_for_event("payout_completed")
        paths = ["events", "payments/1", f"refunds/{refund['id']}", f"payouts/{payout['id']}/rows", "balance"]
        return {"key": key, "requests": requests, "answers": {path: call_api(path) for path in paths}}


def write_merchant_databases() -> dict[str, Any]:
    run_command(f"wallet create {format_wallet('staff')} --zone 2 --cluster @cluster/cluster.json")
    recipient = run_command(f"wallet address {format_wallet('staff')}")["address"]
    url = os.environ["POSTGRES_URL"]
    merchants = {"sqlite": write_merchant_history("sqlite", None, recipient)}
    merchants["postgresql"] = write_merchant_history("postgresql", url, recipient)
    subprocess.run(["pg_dump", "--inserts", "--no-owner", "--no-privileges", "-f", "postgresql.sql", url], check=True)
    return merchants


def forward_webhooks(name: str, event_count: int) -> None:
    """Runs `listen` until it has posted `event_count` events, so that the wallet has a cursor."""
    received = threading.Semaphore(0)

    class Endpoint(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response(204)
            self.end_headers()
            received.release()

        def log_message(self, *_: Any) -> None:
            pass

    with HTTPServer(("127.0.0.1", 7391), Endpoint) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with run_server(f"listen -w wallets/{name} --url http://127.0.0.1:7391/", ""):
            for _ in range(event_count):
                received.acquire()
            time.sleep(2)
        server.shutdown()


def write_gateway_history(addresses: dict[str, str]) -> None:
    alice, bob, shop, _ = map(format_wallet, WALLET_ZONES)
    Path("bulk.csv").write_text("recipient,amount\n" + f"{addresses['shop']},0.01\n" * BULK_PAYOUT_COUNT)
    run_repeatable(f"wallet payouts {alice} @bulk.csv --batch bulk")
    run_command(f"wallet compact {alice}")
    for reader in ("alice", "bob"):
        run_command(f"wallet delegate {shop} {addresses[reader]} --expires-in 3650d -o @exports/delegation-{reader}.json")
    # Zone 6 shares the group of zone 0, and zone 7 that of zone 1.
    for zone in (6, 7):
        name = f"zone{zone}"
        addresses[name] = run_command(f"wallet create {format_wallet(name)} --zone {zone} --cluster @cluster/cluster.json")["address"]
        run_repeatable(f"wallet pay {bob} {addresses[name]} 1 -r grouped")
    forward_webhooks("zone6", 1)


def run_scenario(nodes: list[dict[str, Any]]) -> dict[str, Any]:
    addresses = write_history()
    expected: dict[str, Any] = {"addresses": addresses, "repeatable_commands": repeatable_commands}
    if scenario == "gateways":
        write_gateway_history(addresses)
    if scenario in LAYOUT_OPTIONS:
        run_command("operator rotate-key --cluster @cluster --zone 0")
        run_command(f"wallet revoke {format_wallet('shop')} {addresses['bob']}")
        expected["merchants"] = write_merchant_databases()
        subprocess.run([*launcher[:-1], "node", SCRIPT_DIRECTORY / "generate-store.mjs", launcher[-1], addresses["shop"]], check=True)
        run_command("audit --cluster @cluster/cluster.json --fresh --output @audits/rotated.json")
    expected["wallets"] = {name: read_wallet(name) for name in addresses}
    if scenario in ("pending-transfer", "sealed-zone", "delivery", "gateways"):
        expected["stranded_payment"] = pay_into_stopped_zone(nodes, addresses["shop"])
    if scenario == "gateways":
        kill_nodes(nodes)
    if scenario == "sealed-zone":
        balance = expected["wallets"]["alice"]["balance"]
        while run_command(f"wallet balance {format_wallet('alice')}")["balance"] != balance:
            time.sleep(2)
        wait_for_ledger_snapshot()
        expected["wallets"]["alice"] = read_wallet("alice")
        run_command("audit --cluster @cluster/cluster.json --fresh --output @audits/reclaimed.json")
    if scenario == "delivery":
        run_command(f"{expected['stranded_payment']} --timeout 5m")
        run_command(f"wallet exit --yes {format_wallet('vault')}")
        run_command(f"wallet exit-status {format_wallet('vault')} --wait 5m")
        wait_for_ledger_snapshot()
        expected["wallets"]["alice"] = read_wallet("alice")
    if scenario in ("exit-in-window", "delivery"):
        start_exit("bob")
        run_command("audit --cluster @cluster/cluster.json --fresh --output @audits/exiting.json")
    return expected


def write_archive(archive_file: Path) -> None:
    with zipfile.ZipFile(archive_file, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for path in sorted(Path().rglob("*")):
            if "logs" not in path.parts and path.name != "classpath.options":
                archive.write(path)


def main() -> None:
    archive_file = SCRIPT_DIRECTORY / f"{sys.argv[-1]}.zip"
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        for name in ("receipts", "audits", "exports"):
            Path(name).mkdir()
        with run_cluster():
            for settings_file in Path("cluster/nodes").rglob("node.json"):
                role = settings_file.parent.name.split("-")[0]
                settings = json.loads(settings_file.read_text()) | NODE_SETTINGS.get(role, {})
                if scenario == "gateways" and settings_file.parent.name == "watchtower-0":
                    settings["store"] = settings["store"] | {"local_index_bytes": 0}
                settings_file.write_text(json.dumps(settings))
        with run_cluster() as nodes:
            expected = run_scenario(nodes)
        Path("expected.json").write_text(json.dumps(expected, indent=1))
        write_archive(archive_file)


main()
