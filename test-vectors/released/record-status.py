#!/usr/bin/env python3
"""Prints what the nodes of a running network answer to the operator: record-status.py CLIENT_JSON."""

import json
import ssl
import sys
from pathlib import Path
from urllib.request import urlopen

client = json.loads(Path(sys.argv[1]).read_text())
context = ssl.create_default_context(cadata=client["ca_certificate"])
nodes = client["topology"]["nodes"]
urls = [nodes[0]["url"] + "/v1/ledger/head"] + [node["url"] + path for node in nodes for path in ("/v1/status", "/v1/node")]
print(json.dumps({"client": client, "responses": {url: json.load(urlopen(url, context=context)) for url in urls}}))
