# The independent fault check

## Problem

The simulation and `chaos` share code and authors with the servers, so they can share a wrong assumption. After the payment pipeline was replaced, no independent client had checked it under faults.

## Method

This is a model-run check. A model that wrote none of the servers listed what the requirements and the documents promise, and brought an earlier client and checker up to date. They are in Python, follow only the documents, and are not part of this repository.

The client signs and verifies everything itself, and records each request and response with its times. The checker reads only that record. The cluster has real processes: 5 zones on 3 servers, or 7 on 6, with 3 or 5 watchtowers and 2 or 3 gateways.
The load has Zipf senders and merchants, bursts, pipelines, batches, conflicts, overdraft races, late resubmissions, deposits, withdrawals, exits, streams and audits. Reads go to every kind of node.

| New in this check | Requires |
| --- | --- |
| Compact pages, for half of all pages and lookups | The same as JSON pages |
| Signed searches | The zone's signature covers the nonce and every match, and an answer without a match has one |
| Cancellations, racing the transfer that they cancel | Nothing that a refused cancellation covers is signed, and nothing else expires early |
| `incoming-debits` | It has every debit that an earlier response showed |
| Attested zones | Two slots sign the head, and the audit goes on between a zone's destruction and its seal |
| Streams and batches | A final transfer reads as `pending` only with the mark of unknown finality |

To show that the checks can fail, 60 mutations each corrupt one record in one way, some with the cluster's own keys. The expected check reported all 60.
